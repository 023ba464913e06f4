# A listing fills the window of an explicit session

**Found by** a model that tested the client library and the commands.

**Symptom.** `list_orders` of 40,000 labeled orders timed out, and the session then refused cancels.

**Cause.** Nothing acknowledged the results of the library's own requests.

**Fix.** The library acknowledges them once all earlier results are. The pages after the first use [no session](bug-readers-of-clients-fill-quota.md), so
one unacknowledged result does not stop them.

**Test.** `reads_do_not_fill_the_window_of_an_explicit_session`.

**Cost.** One more round trip for a client's first such read.
