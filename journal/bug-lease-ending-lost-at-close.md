# Closing a client dropped the ending of a lease

**Found by.** A model that compared the manual's promises with those of release 0.3.0.

**How it showed.** After `lease.end(true)` was dropped behind a backlog and the client was closed, the session's orders still rested.

**Cause.** The ending waited in a task for the session's earlier requests, and `client.close` waited only for mass cancels.

**Fix.** It waits for both, up to `request_timeout`.

**Test.** `closing_client_finishes_an_ending_that_has_begun`.
