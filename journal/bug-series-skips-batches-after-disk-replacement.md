# A series of exports skipped batches after a disk replacement

- **Found by:** a model that checked the fixes of the storage.
- **Symptom:** The peers pruned while a disk was replaced. The next `--new` export exited with status 0, and 118 of 272 trades were in no file of the series.
- **Cause:** The replica had adopted its peers' archive base. A marker below the base was taken for the operator's own prune, and gave only a warning.
- **Fix:** Such an export is refused with the missing range. A prune that passes the marker records that in it, and only then is the gap a warning.
- **Test:** `incremental_export_over_a_gap_is_refused_until_a_new_series_begins`. It fails without the fix.
- **Cost:** The operator exports once without `--new`. The marker has version 3 while it records an accepted gap.
