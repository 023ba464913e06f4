# The end of a lease canceled the next connection's order

**Found by.** A model that followed up suspected faults.

**How it showed.** In 16 of 9,688 quick reconnections, a new order was canceled on disconnect.

**Cause.** The control session sent the ending, and nothing ordered that before the trader's next order.

**Fix.** The trader's own session sends it. Holding the trader's requests until the control session answers was rejected, because
a refused control session would then block cancels.

**Test.** `ending_of_a_lease_cancels_no_order_of_the_next_connection`.

**Cost.** None.
