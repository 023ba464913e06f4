# `Expired` names a cursor that skips retained events

**Found by** a model that tested the event streams.

**Symptom.** With unequal `stream_bytes_max`, resuming at the error's cursor skipped 108,000 trades that four replicas served.

**Cause.** The subscriber took the `f + 1`th highest end of the first five gaps.

**Fix.** It waits up to 500 ms for the other replicas, and takes the first cursor that `f + 1` hold, counting those that still
serve the expired one.

**Test.** `expired_stream_resumes_at_the_oldest_cursor_that_three_replicas_hold`.

**Cost.** None.
