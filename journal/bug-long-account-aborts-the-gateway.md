# A long Account aborts the gateway

- **Found by:** A model that tested the gateway.
- **Symptom:** The cancel of a library's order with an account of 140 bytes aborted the gateway, its restart and its standby.
- **Cause:** The cancel's ClOrdID and the order's Account were expected to fit one tag.
- **Fix:** If they do not, the order keeps its tag, and the cancel's ClOrdID names it separately. The count of a mass cancel and the rejection of an
  operation that FIX lacks cannot panic either.
- **Test:** `order_whose_account_leaves_no_room_for_the_name_of_its_cancel_is_canceled`.
