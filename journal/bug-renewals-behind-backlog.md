# Renewals waited behind other sessions' orders

**Found by.** A model that tested the client libraries.

**How it showed.** Under a log quota, 30,000 orders in 200 sessions made the lease of an idle session lapse.

**Cause.** A renewal joined the back of the round-robin queue, behind 128 requests of each session.

**Fix.** A session can have priority. Such sessions send first, add a request to each probe, and may send one request at the
per-client cap. They get at most half of an envelope while others wait, whose acknowledgements they may need.

**Test.** `session_with_priority_sends_ahead_of_a_backlog_and_in_a_probe`.

**Cost.** A probe can hold 65 requests instead of one.
