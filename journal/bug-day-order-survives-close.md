# A day order survived a close

**Found by.** A model that followed up suspected faults.

**How it showed.** After a change of hours moved the trading date back, a `day` order traded on the next morning.

**Cause.** It kept the later date of its entry.

**Fix.** When the trading date moves back, the `day` orders of later dates get the current one.

**Test.** `day_order_expires_at_the_next_close_after_the_trading_date_moves_back`.

**Cost.** It needs rules version 4. The batch of such a change visits each of those orders once.

**Open.** Expiry compares only trading dates. If new hours close the venue and keep the date, the order trades after the next opening:
`known_issue_day_order_survives_a_close_that_keeps_the_trading_date`.
