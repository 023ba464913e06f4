# `--max-age` omits the wait for the session

**Found by** a model that tested the clients and connectors.

**Symptom.** `order buy --max-age 1` traded after an outage of 5 s.

**Cause.** The command read the clock after it had opened its session.

**Fix.** It reads the clock first.

**Test.** `max_age_includes_the_wait_for_the_session`.

**Cost.** None.
