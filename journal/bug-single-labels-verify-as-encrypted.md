# `verify` accepted a file that hid the labels of chosen orders

- **Found by:** a model that tested the operator's tools.
- **Symptom:** With `\encrypted` in one of three rows of one client, the orders and trades files verified.
- **Cause:** Only [the positions](bug-swapped-positions-verify.md) were checked by key. The other files accepted it in any row with labels.
- **Fix:** Within the rows of one log, the labels under one key are all shown or all encrypted, and plain labels are always shown.
- **Test:** `labels_verify_as_encrypted_only_if_a_missing_key_explains_all_of_them`. The test that it replaces asserted that one hidden row is accepted.
- **Cost:** If a label key arrives while an export runs, its CSV files do not verify, and must be extracted again.
- **Limit:** After a change of the firm's key a client has several label keys, and any of its rows may be encrypted. `verify` counts those rows.
