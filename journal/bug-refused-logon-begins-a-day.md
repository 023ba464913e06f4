# A refused Logon begins a new day

- **Found by:** A model that tested the gateway.
- **Symptom:** After a Logon that was refused for tag 789, a filled order was unknown, and its ClOrdID executed again.
- **Cause:** The sequences were reset before that check, and the reset cleared the sequence's day.
- **Fix:** The Logon is checked before anything is reset. ClOrdIDs become free only if the recorded day precedes the current one.
- **Test:** `logon_that_is_refused_for_its_next_expected_number_frees_no_name`.
