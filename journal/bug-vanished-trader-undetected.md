# One report hid a vanished trader for 15 minutes

**Found by.** A model that tested the programs' assumptions about the operating system.

**How it showed.** After a fill, the order of a trader whose host had vanished was canceled after 944 s instead of 25 s.

**Cause.** Linux sends no keepalive probe while output is unacknowledged.

**Fix.** The socket has a `TCP_USER_TIMEOUT` of 25 s. A first version polled `TCP_INFO`, which tells a slow reader from a dead
host, but that needs unsafe code, which the crate forbids.

**Test.** `connection_to_a_vanished_host_fails_while_a_report_is_unacknowledged`.

**Cost.** A live engine whose socket buffer stays full for 25 s is disconnected too. The time counts from the first unacknowledged
report, so detection takes up to 50 s.
