# A pending Day order trades on the next day

- **Found by:** A model that tested the gateway.
- **Symptom:** A Day order that was pending at the close of March 10 filled on March 11.
- **Cause:** The book resolves Day when it executes the order, and the request had no expiry.
- **Fix:** A Day, IOC, FOK or market order expires as a request at the close of the day on which it was sent.
- **Test:** `order_that_is_pending_at_the_close_trades_on_the_next_day_only_if_it_lasts_that_long`.
- **Cost:** Each such request carries an expiry. In a venue that never closes, one that is in flight at the change of day is rejected.
