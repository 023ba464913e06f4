# Another desk's gateway moved a 0.1.0 directory's orders to its key

- **Found by:** a model that checked the gateway's fixes.
- **Symptom:** The owner's next start counted as a key replacement, and canceled them.
- **Cause:** The conversion lacked the check of a key replacement.
- **Fix:** With another key, it needs one of the directory's sessions in the configuration.
- **Test:** `gateway_with_other_sessions_and_another_key_converts_nothing`.
- **Cost:** None.
