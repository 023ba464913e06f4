# A listing fails after a failback

**Found by** a model that checked the client's fixes.

**Symptom.** `list_orders` of a healthy session reported that the session was closed.

**Cause.** Another process had opened and closed the reader, and the listing passed that failure on.

**Fix.** Reads use [no session](bug-readers-of-clients-fill-quota.md), so no other process can end them. Before that, such a page was repeated in a new reader.

**Test.** `listing_succeeds_after_another_process_has_used_the_reader`.
