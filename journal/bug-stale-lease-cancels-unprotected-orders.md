# A dead gateway's lease canceled an unprotected trader's orders

**Found by.** A model that tested the connectors.

**How it showed.** A killed gateway restarted without `cancel_on_disconnect`. About 7 s later, a connected trader's new order was
canceled.

**Cause.** A process ended only the leases that it had armed itself.

**Fix.** Each term lists the key's leases first. For such a session, it cancels the earlier connection's orders and ends the
lease.

**Test.** `lease_of_a_dead_process_cancels_no_order_of_an_unprotected_connection`.

**Cost.** A takeover needs one more round trip for each 64 sessions with orders or a lease.
