# A primary's false refusals censored a client

**Found by.** A model that tested the core under faults.

**How it showed.** The primary answered each of a client's envelopes with "queue full". The client's orders waited 4 to 7 s, and
in two of six runs its lease lapsed.

**Cause.** A refused envelope was no longer in flight, so it was never copied to the backups. They saw only probes and the random
sample.

**Fix.** The client resends refused requests to all replicas. The backups forward them unless the client is past its quota, and
time the primary.

**Test.** `requests_that_the_primary_has_refused_are_resent_to_the_backups_too`.

**Cost.** After a true refusal, the resent envelopes go to seven replicas instead of one. The client's window is halved as before.
