# A copy has another order's OrderID

- **Found by:** A model that tested the connectors.
- **Symptom:** A client order id was reused while the drop copy was off, and the new order's copy had the OrderID of the old one.
- **Cause:** The session kept its stored orders through a time without copies.
- **Fix:** The event that turns the copies off or on clears them.
- **Test:** `id_that_is_reused_while_the_drop_copy_is_off_does_not_get_the_earlier_order_id`.
