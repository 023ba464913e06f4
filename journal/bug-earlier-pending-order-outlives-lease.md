# A pending order of release 0.3.0 enters after its lease has lapsed

**Found by.** A model that checked earlier fixes and the upgrade.

**How it showed.** A gateway of 0.3.0 was killed with a pending order of a `cancel_on_disconnect` session. The new gateway started after
the lapse and without that session, and entered the order.

**Cause.** Release 0.3.0 stored no `needs_lease`.

**Fix.** None; it is open, and no fix was built. With the lease and the configuration gone, the order looks like that of an unprotected
session, which must be entered.

**Test.** `known_issue_pending_order_of_release_0_3_enters_after_its_session_is_removed`.
