# A dead gateway's delayed order traded

**Found by.** A model that followed up suspected faults.

**How it showed.** A proxy held an order for 12 s, while its trader disconnected and the gateway was killed. It then rested
without a lease.

**Cause.** As in [the library](bug-order-after-lapsed-lease.md), the book accepted orders after a lapse.

**Fix.** The orders of a protected connection have `needs_lease`. The trader's own session arms the lease before them, and the
control session only extends it.

**Test.** `delayed_order_of_a_dead_gateway_is_refused_after_the_lapse`.

**Cost.** It needs rules version 4. After a lapse, a connected trader's orders are rejected until the gateway has noticed it and
has armed the lease again.
