# True CSV files of overlapping exports were refused together

- **Found by:** a model that tested the operator's tools, by reading.
- **Symptom:** Two exports around a prune, without `--new` as in release 0.1.0, each verified alone. Together they failed on line 2 of the second orders file.
- **Cause:** Each file was compared with the rows that its log adds to the series.
- **Fix:** The files of an overlapping log are compared in a replay of that log alone, after the series has verified. The report says that they overlap.
- **Test:** `overlapping_exports_verify_together_with_their_own_csv_files`. It fails without the fix.
- **Cost:** Such a log is replayed twice, and its checkpoint must count by itself. With `--state` or from a pipe, the files must still hold only the added rows.
