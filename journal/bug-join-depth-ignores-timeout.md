# Joining the depth ignores `request_timeout`

**Found by** a model that tested the clients and connectors.

**Symptom.** If the replies stopped near its end, `join_depth` waited until they continued.

**Cause.** Its reads of the two streams had no timeout.

**Fix.** Each has `request_timeout`, and asks for progress after 250 ms, so that an idle stream does not time out.

**Test.** `depth_feed_does_not_wait_for_its_snapshot_beyond_the_request_timeout`.

**Cost.** None.
