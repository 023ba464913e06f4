# `verify` accepted an envelope of a firm's later key

- **Found by:** a model that followed up the open leads.
- **Symptom:** An envelope that was signed with a key before its approval gave status 0 instead of 4.
- **Cause:** The signatures of a run were checked with the keys after that run.
- **Fix:** Each key has its first batch.
- **Test:** `envelope_that_a_firms_later_key_has_signed_is_invalid`. It fails without the fix.
- **Cost:** None.
