# Python cannot resume at a retained cursor

**Found by** a model that tested the event streams.

**Symptom.** Subscribing at the `resume_cursor` of an `Expired` error raised the same error again.

**Cause.** Python moves each start back to the start of its batch, to find labels, and retention can begin inside a batch.

**Fix.** If only events before the requested cursor have expired, the stream continues at the first retained one.

**Test.** `test_stream_resumes_at_the_cursor_of_its_expiry`.

**Cost.** An event whose labels were in the evicted part of its batch has none, as with `earliest`.
