# Repeated mass cancels fill the session's window

**Found by** a model that checked the client's fixes.

**Symptom.** After 12 calls of `cancel_orders` had timed out behind an unreceived result, a kill switch hung on a healthy cluster.

**Cause.** Each call reserved up to a quarter of the window, and nothing bounded the sum.

**Fix.** Only the first quarter of the window can be reserved. A mass cancel that gets too few numbers could cancel a later order,
so the session refuses new orders and replaces until it has finished.

**Test.** `repeated_mass_cancels_neither_fill_the_window_nor_cancel_a_later_order`.

**Cost.** `NotSent::MassCancelUnfinished`. The estimate of the pages comes from the request number, so above about 500,000 every
mass cancel whose wait ends early causes it.
