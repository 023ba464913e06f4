# `data repair` moved an intact archive aside

**Found by.** A model that tested storage and recovery.

**How it showed.** After an edit of `cluster.toml`, every archive file was renamed to `*.damaged-1`, with status 0.

**Cause.** A header of another cluster or version counted as damage.

**Fix.** Repair, salvage, recovery and the sealing of open files check headers first, and refuse.

**Test.** `repair_and_salvage_refuse_the_files_of_another_cluster`.
