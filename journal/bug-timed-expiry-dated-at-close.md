# A `gtt` expiry during the removal of a close had the closing day's date

- **Found by:** the model that wrote the cancellations export.
- **Symptom:** An order that expired just after the close was listed under the day before.
- **Cause:** All expiries of a batch shared one date.
- **Fix:** The book dates each expiry by its own order, from its state alone, so that a replay from any checkpoint gives the same date.
- **Test:** `order_that_expires_during_the_removal_of_a_close_belongs_to_the_next_day`. It fails without the fix.
- **Cost:** None.
