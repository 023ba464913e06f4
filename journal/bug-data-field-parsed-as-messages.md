# A data field is parsed as messages

- **Found by:** A model that tested the documented limits.
- **Symptom:** An order of 17 kB was dropped, and the order that its EncodedText quoted executed.
- **Cause:** After a garbled message, the search for the next one began at its second byte.
- **Fix:** An oversized message is skipped by its BodyLength. If other garbled bytes have a data field, or that length is wrong, the trader gets a
  Logout.
- **Test:** `oversized_message_is_ignored_with_the_message_in_its_data_field`, `garbled_message_with_a_data_field_ends_the_connection`.
- **Cost:** A message with a data field and a wrong checksum ends the connection.
