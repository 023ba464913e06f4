# A log within another removed rows from an extract

- **Found by:** a model that tested the trade record.
- **Symptom:** `extract --log day.log 11.log` lacked the first trade, and `verify` accepted that file and refused the true one.
- **Cause:** The logs were sorted by their ends, so the replay began at the inner log.
- **Fix:** They are sorted by the start of their rows. The end of a contained log must be the point that the history has at that sequence. Pipes cannot be sorted, so one whose rows begin before the first log's is refused.
- **Test:** `log_that_lies_within_another_adds_and_removes_no_row`. It fails without the fix.
- **Cost:** None.
