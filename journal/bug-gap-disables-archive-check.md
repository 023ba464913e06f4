# A gap turned off the check of the archive

**Found by.** A model that tested storage and recovery.

**How it showed.** `data inspect --archive` and `data backup` exited 0 on a damaged archive with a gap.

**Cause.** They used the export's reader, and turned its refusal into a warning.

**Fix.** `Store::check_archive` reads each file by itself. A gap fails the inspection, and is a warning in a backup.

**Test.** `archive_check_names_the_damaged_files_on_both_sides_of_a_gap`.
