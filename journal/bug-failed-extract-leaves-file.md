# A failed extract left a file

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The last write of the second target failed, and the first file existed after status 1.
- **Cause:** Each file got its name before the next one was complete.
- **Fix:** All files are synced before any is named. If one cannot be named, the earlier ones are removed.
- **Test:** `extract_that_cannot_write_or_name_its_last_file_leaves_no_file`. It fails without the fix.
- **Cost:** None.
