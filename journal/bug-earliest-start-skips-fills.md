# `Start::Earliest` skips fills after it has caught up

**Found by** a model that tested the event streams.

**Symptom.** A paused `watch executions --from-start` without an earlier event silently missed a fill that was evicted meanwhile.

**Cause.** The subscriber skipped gaps until its first event, although its progress updates had declared the stream complete.

**Fix.** It skips only before its first update, and never past the end that the history had at the start. Until it has an event or
has reached that end, it returns no update.

**Test.** `earliest_start_skips_no_event_that_follows_the_subscription`.

**Cost.** None.
