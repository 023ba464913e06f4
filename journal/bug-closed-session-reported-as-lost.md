# A session that was closed before a recovery is reported as lost

**Found by.** A model that checked the fixes of recovery.

**How it showed.** Another process closed it, a salvage lost nothing, and its first process got `HistoryLost`.

**Cause.** The state keeps nothing of a closed session, so it cannot tell one from a lost one.

**Fix.** None. Comparing with the client's closed epoch at the recovery was considered and not tried. The error is the safe
one: it asks for a reconciliation.

**Test.** `known_issue_session_that_was_closed_before_a_recovery_is_reported_as_lost`.
