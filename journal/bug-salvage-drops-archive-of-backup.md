# A recovery from backups had no archive

**Found by.** A model that tested storage and recovery.

**How it showed.** After `data salvage --backup`, no replica could export.

**Cause.** The salvage left out what a stable checkpoint covers, also if only the backup held it.

**Fix.** It includes the backup's archive and base from the first batch that the replica lacks, and the recovery imports
both.

**Test.** `recovery_from_a_backup_keeps_its_archive_and_its_base`.

**Cost and limits.** Such a salvage file is as large as the archive.
