# An old copy of `progress` let the files of a rehearsal pass

**Found by.** A model that checked the fixes of storage.

**How it showed.** Five firms that had restored `replica-N/` from a copy recovered an old history.

**Cause.** The presence of the file turned off the [rule for replicas without it](bug-rehearsal-files-pass-as-current.md).

**Fix.** The file counts only if its inode last changed at the time that it records.

**Test.** `restored_copy_of_the_file_is_ignored`.

**Cost and limits.** A snapshot of the block device keeps that time too.
