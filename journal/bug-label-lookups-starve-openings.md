# Label lookups keep another process from opening sessions

**Found by** a model that tested the client library and the commands.

**Symptom.** Beside a bot that reused one `cl_ord_id`, a more distant process of the key could open no new session.

**Cause.** Each lookup opened and closed a session, which raises the epoch that a new session must name.

**Fix.** Lookups use [no session](bug-readers-of-clients-fill-quota.md). An application's own closings [no longer have the effect](bug-closings-starve-opening.md) either.

**Test.** `label_lookups_close_no_session`.

**Earlier attempt.** A reader session that stayed open counted against the quota of sessions.
