# A killed or overlapping export repeated rows in the series

- **Found by:** a model that tested the trade record.
- **Symptom:** For the trades 1 to 4, the files held 1, 2, 2, 3, 4, and with an overlap 1, 2, 2, 3, 3, 4.
- **Cause:** The CSV files got their names before the log was synced, and no lock covered the marker.
- **Fix:** An export with a log locks the replica's directory. It syncs all files before it names any, and lists the CSV files in the marker meanwhile. The next `--new` export refuses while one of them exists.
- **Test:** `overlapping_exports_hold_each_row_once`, and `export_that_publishes_only_some_files_lets_no_later_one_repeat_their_rows`. It fails without the fix.
- **Cost:** One more write of the marker, which has version 3 while it lists files.

Completing the interrupted export automatically was rejected: a repeated command with `--overwrite` would then replace the recorded log with the next one.
