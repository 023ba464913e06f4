# Label lookups double the sessions of a client

**Found by** a model that checked the client's fixes.

**Symptom.** With a quota of 100, the orders of 20 of 60 resumed sessions were rejected as `session_refused`.

**Cause.** An earlier fix kept one reader open for each session.

**Fix.** Reads use [no session](bug-readers-of-clients-fill-quota.md).

**Test.** `label_lookups_and_leases_take_no_session_of_the_quota`.

**Earlier attempt.** One reader for each `Client`, which closed when it was idle, still filled a tight quota.
