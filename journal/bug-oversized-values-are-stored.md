# Oversized values are stored in rejections

- **Found by:** A model that tested the gateway.
- **Symptom:** 30,000 orders with a ClOrdID of 16,000 bytes took 473 MiB.
- **Cause:** A stored answer repeated the received values whole.
- **Fix:** A message whose repeatable fields exceed 512 bytes together gets a session-level Reject.
- **Test:** `oversized_value_gets_a_session_level_reject_instead_of_a_stored_answer`.
