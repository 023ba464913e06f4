# A positions file with swapped accounts verified

- **Found by:** a model that tested the trade record.
- **Symptom:** An added `\encrypted` row of zeros made `verify` accept any distribution over a firm's accounts, although it had every key.
- **Cause:** One such row in the checked file reduced the comparison to sums by symbol.
- **Fix:** Each expected row carries its unencrypted part and the number of keys behind the rest. With one key, the file must have all of the row or exactly that part; with several, something between. Empty and repeated rows are refused. In the other files, an order without labels no longer passes as `\encrypted`.
- **Test:** `positions_verify_only_if_a_missing_key_explains_them`, and `order_without_labels_does_not_verify_as_encrypted`. It fails without the fix.
- **Cost:** A row of the positions takes an estimated 400 bytes of memory instead of 250.

For an account with several keys only bounds are checked, because the exact test is a subset sum. A plain label of release 0.2.0 can still be written as `\encrypted`. `verify` counts both as not compared.
