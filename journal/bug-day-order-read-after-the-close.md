# A Day order that the gateway read after the close traded on the next day

- **Found by:** A model that tested the connectors.
- **Symptom:** The gateway was paused for 4 s across the close of a venue that is always open. An order from before the close then traded.
- **Cause:** A first transmission was dated by the gateway's clock when it was read, and only a resend by its own times.
- **Fix:** Every order is dated by the earlier of that clock and its SendingTime.
- **Test:** `day_order_that_is_read_after_the_close_is_rejected`.
- **Cost:** If the next day opens at the close, a trader whose clock is behind has its orders for one day rejected until that clock passes the close.
