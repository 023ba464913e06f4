# The report of an export corrupted its redirected log

- **Found by:** a model that tested the operator's tools.
- **Symptom:** After `audit export --log - >day.log 2>&1`, the prune removed the archive, and the log did not verify.
- **Cause:** The export checked the length of the file and recorded it, and then printed its report into the same file.
- **Fix:** Targets are compared by device and inode, with each other and with standard error, before anything is written. That also refuses `--log - --orders F >F`. CSV rows may still share a pipe or a terminal with the messages.
- **Test:** `export_refuses_a_redirected_file_that_has_a_second_writer`. It fails without the fix.
- **Cost:** A script that sends CSV rows and messages to one file must separate them.

Suppressing the messages was rejected on paper: it would hide the warnings.
