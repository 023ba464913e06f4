# Expired orders filled a client's limit

**Found by.** A model that tested the order book.

**How it showed.** Behind a rival's kill switch on 800,000 orders, a client without a live order got `open_order_limit` for over 7
s.

**Cause.** Limits and quotas counted the orders that awaited removal.

**Fix.** At a full limit of its client, its firm or the book, an order first removes the ended orders that count toward it
(`market/capacity.rs`). Each client has its own expiry lists for that. If 1,024 removals are too few, the answer is
`RemovalInProgress`.

**Test.** `expired_orders_fill_no_limit_behind_the_backlog_of_another_firm`,
`order_is_told_to_retry_while_too_many_ended_orders_fill_its_quota`.

**Cost.** It needs rules version 4. A symbol of ended orders still counts toward `symbols_max` until their removal.
