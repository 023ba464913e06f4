# Label lookups double the sessions of a client

**Found by** a model that checked the client's fixes.

**Symptom.** With a quota of 100, the orders of 20 of 60 resumed sessions were rejected as `session_refused`.

**Cause.** An earlier fix kept one reader open for each session.

**Fix.** A `Client` has one reader. It closes after 5 to 10 s without a request, or when a limit refuses another session of that
`Client`.

**Test.** `label_lookups_share_one_session_which_closes_for_an_opening`, `idle_reader_frees_its_session_for_another_process`.

**Cost.** A process that is killed within 10 s of such a read leaves one session, until its id is used again.
