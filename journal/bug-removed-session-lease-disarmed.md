# A restart without a session ended its lease

**Found by.** A model that checked the fixes of the book and the leases.

**How it showed.** A killed gateway restarted without a protected session that had a pending order. That order and a resting one
traded.

**Cause.** The fixes for a [returning session](bug-readded-session-keeps-orders.md) and a [stale
lease](bug-stale-lease-cancels-unprotected-orders.md) combined: the first skipped the cancellation, and the second ended the
lease.

**Fix.** No lease ends before the check for an earlier process's orders, and pending requests under a lease trigger that check. A
pending order stores `needs_lease`, so a restart after the lapse cannot enter it either.

**Test.** `restart_without_a_session_leaves_none_of_its_resting_or_pending_orders`.

**Cost.** None.
