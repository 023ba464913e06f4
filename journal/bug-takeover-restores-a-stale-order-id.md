# A takeover gives a copy another order's OrderID

- **Found by:** A model that checked the fixes of the gateway.
- **Symptom:** After the copies were turned off and on, a takeover brought back the OrderID of the earlier order with a reused id.
- **Cause:** A replay skipped the confirmed events that clear the stored orders.
- **Fix:** Only their News depends on the confirmation.
- **Test:** `id_that_is_reused_while_the_drop_copy_is_off_does_not_get_the_earlier_order_id`.
