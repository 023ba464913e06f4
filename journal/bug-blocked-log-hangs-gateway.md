# A full standard error hung a gateway that kept its lease

**Found by.** A model that tested what the system assumes of its environment.

**How it showed.** No gateway accepted a Logon, and a disconnected trader's order stayed.

**Cause.** The network thread blocked in a log line.

**Fix.** The gateway shares the [replica's fix](bug-blocked-log-stops-replica.md).

**Test.** `gateway_whose_standard_error_is_full_serves_its_traders`.
