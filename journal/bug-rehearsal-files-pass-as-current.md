# Salvage files of a rehearsal passed as current

**Found by.** A model that tested storage and recovery.

**How it showed.** Five firms recovered 50 of 100 orders, although two intact disks held all.

**Cause.** A file's time was compared only with the history that the same files showed.

**Fix.** A replica records the time of its last final batch outside its data directory. If it has lost that too, a file that
claims an intact log must not precede the replica's own file.

**Test.** `files_of_a_rehearsal_are_outdated_although_no_file_holds_a_later_batch`.

**Cost and limits.** One unsynced write a second, and some firms may have to salvage twice. A digest cannot decide this,
because the old files are a true prefix. A mandatory incident id would have broken the documented commands. Without the
record, an old file that claims no intact log is not detected.
