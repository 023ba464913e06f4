# A session that was closed before a recovery was reported as lost

**Found by.** A model that checked the fixes of recovery.

**How it showed.** Another process closed it, a salvage lost nothing, and its first process got `HistoryLost`.

**Cause.** The state kept nothing of a closed session, so it could not tell one from a lost one.

**Fix.** A recovery records each client's highest closed epoch. The lost history can only have begun a session above it, or raised the epoch
of a surviving one. Any other missing session since the previous recovery was closed, and so was any of the client's last 256 closings.

**Test.** `session_that_was_closed_before_a_recovery_is_reported_as_closed`.

**Limit.** A process that sends nothing across two recoveries and 256 later closings of its key gets `HistoryLost`, which asks for a
reconciliation. A record of every closed session would be exact, but has no bound.
Keeping the surviving sessions of all 64 recoveries would be exact too, at up to 64 times the memory, and was not built
(`known_issue_session_that_was_closed_long_before_two_recoveries_is_reported_as_lost`).
