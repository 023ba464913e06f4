# A backup to a slow target never ended

**Found by.** A model that tested storage and recovery.

**How it showed.** It had begun 18 copies of a checkpoint after 55 s.

**Cause.** A copy was discarded if its source had been renamed by the time the target had it.

**Fix.** Checkpoints and open archive files are read into memory before any is written, and the passes are limited.

**Test.** `backup_ends_although_each_copied_file_outlasts_a_checkpoint`.

**Cost and limits.** The backup holds up to three checkpoints in memory.
