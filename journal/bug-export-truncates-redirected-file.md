# `--orders /dev/stdout >> FILE` truncated the file

- **Found by:** a model that tested the tools.
- **Symptom:** The earlier content of the file was gone.
- **Cause:** The descriptor's path was opened anew, with truncation.
- **Fix:** A stream is opened for appending. A log on standard output also counts for a prune only after its directory is synced.
- **Test:** `export_to_an_open_descriptor_keeps_the_content_of_its_file`. It fails without the fix.
- **Cost:** None.
