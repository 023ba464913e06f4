# Orders traded behind overdue leases

**Found by.** A model that tested the order book.

**How it showed.** 10 s after a process with 12,000 armed sessions was killed, a buy filled about 5,800 of its orders.

**Cause.** The removal budget also limited the lapses, and matching ignored a lease that was only overdue.

**Fix.** Each batch lapses all overdue leases. Only the removals have a budget.

**Test.** `no_order_trades_after_its_deadline_however_many_leases_lapse`.

**Cost.** It needs rules version 4. One batch can now lapse 65,536 leases of each firm; its duration was not measured.
