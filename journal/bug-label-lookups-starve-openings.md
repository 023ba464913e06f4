# Label lookups keep another process from opening sessions

**Found by** a model that tested the client library and the commands.

**Symptom.** Beside a bot that reused one `cl_ord_id`, a more distant process of the key could open no new session.

**Cause.** Each lookup opened and closed a session, which raises the epoch that a new session must name.

**Fix.** The reader session stays open while it is in use. Accepting a range of epochs would let an `Open` be
replayed.

**Test.** `label_lookups_close_no_session`.

**Cost.** The reader counts against the quota of sessions, and an application's own closings [still have the effect](bug-closings-starve-opening.md).
