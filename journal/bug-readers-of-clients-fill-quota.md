# The readers of restarted clients fill the quota

**Found by** a model that checked a record of requests.

**Symptom.** Six clients of one key restarted under a quota of 10, and two had their first order rejected.

**Cause.** Each kept its reader for up to 10 s after it had listed its orders.

**Open.** Closing the reader right after that listing fixed it, and was undone: each closing raises the key's epoch floor, so a model that
checked the fix saw 8 to 10 of 10 openings of a 20 ms more distant `Client` fail. That is worse, and needs no tight quota.

**Test.** `known_issue_readers_of_resumed_sessions_fill_a_tight_quota`.
