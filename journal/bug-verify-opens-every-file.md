# A verification kept every file of a series open

- **Found by:** a model that tested the operator's tools.
- **Symptom:** 2,000 logs took 535 MiB, and 20 took 29 MiB.
- **Cause:** The check of the headers left each log and each CSV file open, with its buffer.
- **Fix:** A regular file is closed after that check, opened again in its turn, and closed at its end. Only pipes stay open.
- **Test:** `verification_keeps_only_the_current_files_of_a_series_open`. Without the fix it counts 879 descriptors.
- **Cost:** None.
