# Ended orders showed in the depth and in listings

**Found by.** Models that checked earlier releases.

**How it showed.** After a kill switch, a lapse or a close, the orders that awaited removal stayed in the depth, which could be crossed, and in
listings and order counts. A cancel of one succeeded, and their symbols filled `symbols_max`.

**Cause.** Only matching knew which orders had ended. The totals of levels and sessions held them until their removal.

**Fix.** The call that ends orders marks each one that it does not remove, keeps the totals of the marked orders by level, session and
client, and emits one depth update for each level (`market/ended.rs`). Depth and counts subtract those totals. A request that names or lists
ended orders removes them first, so a gateway gets each cancellation before a listing that lacks the order. A new symbol at a full
`symbols_max` removes the backlog as at any other limit.

**Tests.** `book/ended_orders.rs`, and `symbol_of_expired_orders_does_not_count_toward_symbols_max`.

**Cost.** It needs rules version 4. Every request waits while the orders are marked: a kill switch on 400,000 orders took 17 ms instead of 2 ms on real
processes. With a million in random slots it took 0.2 s, and 0.5 s at 500,000 prices (`--example skip_backlog`; one run each of a debug build on a loaded machine). A listing of a session with a
long backlog takes one more round for each 2,048 ended orders.

**Rejected.** Removing all at once costs several times as much, and holds every cancellation event and undo entry of the step in memory. Exact
totals only in `GetDepth` would contradict the depth stream. Refusing the depth during a backlog would let one kill switch stop all market data.

**A higher cost.** A model that checked the fix ended 400,000 orders on distinct price levels, on a heavily loaded machine. A rival waited 0.55 s
and 1.67 s, against 0.08 s before the fix.
