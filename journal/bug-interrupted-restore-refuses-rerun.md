# A killed `data init` or `data restore` refused its rerun

**Found by.** A model that tested the operator's tools.

**How it showed.** The rerun said that the directory already held data.

**Cause.** Nothing told partial output from a replica's data.

**Fix.** A marker exists until the command ends or the replica starts, and a rerun clears a directory with its own marker.

**Test.** `interrupted_init_or_restore_can_be_repeated_until_the_replica_has_run`.
