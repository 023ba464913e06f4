# A 0.1.0 gateway directory of a revoked key could not be opened

- **Found by:** a model that tested administration and upgrades.
- **Symptom:** Every start ended with "the client's key is revoked".
- **Cause:** The conversion always opened the old key's sessions.
- **Fix:** It reads the events as the successor. A pending request gets 380=0, because its result is gone.
- **Test:** `successor_converts_the_state_of_a_revoked_key`.
- **Cost:** None.
