# An export from a slow disk omitted completed trades

- **Found by:** a model that tested the trade record.
- **Symptom:** With log syncs of 5 s, the export had no trade and exited 0.
- **Cause:** After 2 s the wait for the last completed batch returned the short reader as a success.
- **Fix:** It waits 20 s and then fails with both sequences. It also waits for the sequence that `f + 1` replicas have executed.
- **Test:** `export_fails_if_a_completed_batch_does_not_reach_the_disk`. It fails without the fix.
- **Cost:** An export from a replica that lags by more than 20 s fails.
