# Repeated mass cancels fill the session's window

**Found by** a model that checked the client's fixes.

**Symptom.** After 12 calls of `cancel_orders` had timed out behind an unreceived result, a kill switch hung on a healthy cluster.

**Cause.** Each call reserved up to a quarter of the window, and nothing bounded the sum.

**Fix.** The later pages [take no numbers](bug-mass-cancel-takes-later-orders.md).

**Test.** `repeated_mass_cancels_neither_fill_the_window_nor_cancel_a_later_order`.

**Earlier attempt.** Reserving only within the first quarter of the window made the session refuse orders whenever that was too few.
