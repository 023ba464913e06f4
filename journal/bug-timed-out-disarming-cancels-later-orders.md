# A disarming that had timed out canceled later orders

**Found by.** A model that checked earlier fixes and the upgrade.

**How it showed.** 100 orders that followed the timeout were accepted and then canceled.

**Cause.** An earlier fix sent a second cancellation after the backlog, and nothing held back later orders.

**Fix.** Only requests from before the arming need the second cancellation. The session refuses new orders until it is submitted.

**Test.** `delayed_canceling_ending_keeps_a_later_order`.
