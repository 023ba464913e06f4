# An export replaced the only copy of pruned batches

- **Found by:** a model that tested the trade record.
- **Symptom:** After a restore from an old backup, a repeated export replaced a log that ended at batch 71 with one that ended at 28, without `--overwrite`.
- **Cause:** An export from batch 1 was assumed to contain whatever it replaces.
- **Fix:** A signed log is replaced only if the replica holds its last point, by digest. A damaged log and another cluster's are kept too, and so is evidence that the replica no longer holds.
- **Test:** `complete_export_replaces_only_a_log_that_it_contains` and `evidence_file_is_replaced_only_by_one_with_all_its_proofs`. Each fails without the fix.
- **Cost:** None.
