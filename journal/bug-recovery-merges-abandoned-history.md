# A second recovery merged the history that the first had abandoned

**Found by.** A model that tested storage and recovery.

**How it showed.** It reported a false loss, and the recovered replicas did not start.

**Cause.** Any proven run before the base was imported, and the archive joined runs by sequence.

**Fix.** The proven batch with the latest timestamp names the current history. Only the base's ancestors are imported,
conflicting checkpoints and branches are dropped, and the archive joins runs by digest.

**Test.** `abandoned_history_is_neither_imported_nor_reported_as_lost`.

**Cost and limits.** Three more passes over the files. Dropping outdated files was rejected: a new file can hold an old disk,
and an old file may be the only copy of true history.
