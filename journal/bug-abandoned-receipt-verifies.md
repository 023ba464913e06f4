# `verify` accepted a receipt of an abandoned history

- **Found by:** a model that followed up the open leads.
- **Symptom:** A receipt with four current signers and one evicted one verified, although its order was not in the history.
- **Cause:** `f + 1` current signers show only that a correct replica committed the batch locally. A view change can abandon that.
- **Fix:** A receipt, and the last proof of a log, count alone only while every signer is a member. Otherwise the later logs must confirm them.
- **Test:** `receipt_of_evicted_keys_is_valid_only_if_the_logs_confirm_it` and `earlier_history_verifies_with_a_log_of_the_current_members`.
  Both asserted acceptance after one eviction, and now assert the refusal.
- **Cost:** A true receipt or log needs the later logs after the first eviction of one of its signers, instead of the third. Nothing in the
  file distinguishes it from a forged one.
