# A long backlog outlived a canceling disarm

**Found by.** A model that checked the fixes of the book and the leases.

**How it showed.** Under a log quota, over 2,000 of 4,000 earlier orders entered after the disarming, and traded.

**Cause.** After 1 s, the [first fix](bug-disarming-overtakes-orders.md) relied on `needs_lease`. A later lease satisfies that
too, and orders from before the arming lack it.

**Fix.** The ending is sent again after the earlier requests. The call and the next arming wait for that.

**Test.** `ending_covers_the_orders_that_wait_for_the_window_and_does_not_wait_for_them`.

**Cost.** The disarming takes as long as the backlog.
