# An open order is unknown by its OrderID

- **Found by:** A model that tested the gateway.
- **Symptom:** On the next day, a status request with a resting order's OrderID and its superseded ClOrdID got 39=8.
- **Cause:** Only closed orders were indexed by OrderID.
- **Fix:** All stored orders are indexed, and tag 37 decides. Without tag 37 such a ClOrdID is ambiguous, and gets 380=0.
- **Test:** `open_order_answers_to_its_order_id_under_a_superseded_name_of_an_earlier_day`.
- **Cost:** One more index entry for each open order, not measured.
