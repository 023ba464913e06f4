# A concurrent prune was reported as damage

**Found by.** A model that tested storage and recovery.

**How it showed.** `data inspect --archive` told the operator to repair an intact archive.

**Cause.** The reader did not compare a missing batch with the new base.

**Fix.** The check skips removed files, and an export's reader names the prune.

**Test.** `prune_during_a_read_is_not_reported_as_damage`.
