# A second opening does not shut the other process out

**Found by** a model that tested the clients and connectors.

**Symptom.** After another process had used the session, `open_session` of the first client returned at once, and denied that
process's executed order.

**Cause.** The client returned its cached session. An idle session does not learn that it was shut out.

**Fix.** A repeated opening first has the cluster confirm the session, with a request that takes no number. If that fails, it
resumes the session anew.

**Test.** `second_opening_shuts_out_a_process_that_has_opened_the_session_since`.

**Cost.** A repeated opening takes a round trip.
