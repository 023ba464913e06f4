# An export from a restored replica rewound the series

- **Found by:** a model that tested the trade record.
- **Symptom:** For the trades 1 to 3, the files held 1, 2, 1, 2, 3.
- **Cause:** A last batch that the replica did not hold yet counted as another history, which begins a new series.
- **Fix:** `--new` is refused until the replica holds that sequence. Only another digest or a prune begins a new series.
- **Test:** `incremental_export_is_refused_while_the_replica_is_behind_the_series`. It fails without the fix.
- **Cost:** None.
