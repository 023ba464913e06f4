# The rejection of a cancel lacks its OrigClOrdID

- **Found by:** A model that checked the fixes of the gateway.
- **Symptom:** A cancel that followed a voided order got an OrderCancelReject with 41=NONE.
- **Cause:** The gateway kept no entry of an order that it had rejected while it was pending.
- **Fix:** It keeps one for as long as the ClOrdID.
- **Test:** `cancel_behind_an_order_that_never_reached_the_book_is_rejected_with_its_name`.
