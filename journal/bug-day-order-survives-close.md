# A day order survived a close

**Found by.** A model that followed up suspected faults.

**How it showed.** After a change of hours moved the trading date back, a `day` order traded on the next morning.

**Cause.** It kept the later date of its entry.

**Fix.** When the trading date moves back, the `day` orders of later dates get the current one.

**Test.** `day_order_expires_at_the_next_close_after_the_trading_date_moves_back`.

**Cost.** It needs rules version 4. The batch of such a change visits each of those orders once.

**A close that keeps the date.** Expiry compared only trading dates, so the order also survived new hours, or a step back of the clocks, that
closed the venue before a later opening of the same date. While the venue is closed, every `day` order now moves to an expiry that is always
due. Moving it to the previous date would have put its row into a day that may have been exported. The test is
`day_order_expires_at_a_close_that_keeps_the_trading_date`.
