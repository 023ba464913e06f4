# A Python drop copy shows no replace as post-only

**Found by** a model that tested the clients and connectors.

**Symptom.** `CopiedRequest.operation.is_post_only` was false for a post-only replace.

**Cause.** The decoder ignored the copy's `replaces_as_post_only`.

**Fix.** It reads that field.

**Test.** `test_drop_copy_shows_that_a_replace_is_post_only`.

**Cost.** None.
