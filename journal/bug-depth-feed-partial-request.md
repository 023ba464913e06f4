# `DepthFeed` shows part of a request

**Found by** a model that tested the event streams.

**Symptom.** During a sweep of 5,000 levels, the feed reported the sweep's position with 1,416 levels left.

**Cause.** It applied each update of the stream at once, and an update can end inside a request.

**Fix.** It applies a batch's events only when the stream has passed that batch.

**Test.** `depth_feed_shows_no_part_of_a_sweep`.

**Cost.** The feed holds one batch's depth events. If a page ends inside a batch and no further depth event follows, they wait for
the next progress report, up to 1 s.
