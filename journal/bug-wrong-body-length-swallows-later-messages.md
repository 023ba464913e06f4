# A wrong BodyLength swallows the later messages

- **Found by:** A model that checked the fixes of the gateway.
- **Symptom:** After a short Heartbeat with 9=99999, a cancel got no answer.
- **Cause:** The fix for oversized messages skipped any declared length.
- **Fix:** The skip follows the fields. A checksum field outside a data field and before the declared end gets a Logout. Resuming there could enter a
  user-defined data field.
- **Test:** `message_that_ends_before_its_oversized_body_length_ends_the_connection`.
