# A session that had survived a recovery was reported as lost

**Found by.** A model that checked the fixes of storage.

**How it showed.** After another process had closed it, its first process got `HistoryLost`.

**Cause.** [Every missing session](bug-lost-session-reported-as-closed.md) from before the recovery got that error.

**Fix.** The state lists the sessions that existed at the last recovery.

**Test.** `session_that_has_survived_a_recovery_is_closed_like_any_other`.

**Cost and limits.** 12 bytes of state for each of those sessions.
