# A disarming waited for results that its caller could not receive

**Found by.** A model that checked the fixes of the book and the leases.

**How it showed.** After 5,000 orders whose results were unread, a disarming timed out, and the lease then lapsed.

**Cause.** The [first fix](bug-disarming-overtakes-orders.md) waited for all earlier requests, also those beyond the session's
window.

**Fix.** Those requests have never been sent, so the client rewrites them: their orders need no lease, or expire if the ending
cancels.

**Test.** `ending_covers_the_orders_that_wait_for_the_window_and_does_not_wait_for_them`.

**Cost.** None.
