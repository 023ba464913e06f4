# A high client order id repeats a request

- **Found by:** A model that tested the gateway.
- **Symptom:** With a library's order of id 2^64 - 2 in the session, one FIX order executed 16,384 times.
- **Cause:** The gateway continued its ids after any listed one, and the key after the last id wrapped to 0.
- **Fix:** It adopts only ids up to 2^62, skips the ids of stored orders, and submits from an exclusive bound.
- **Test:** `order_executes_once_whichever_client_order_id_rests_in_its_session`.
