# A source that has caught up keeps the smallest window

**Found by** a model that checked the fixes of the event streams. The adaptive window of `bug-stream-floods-slow-link.md` caused it.

**Symptom.** A spare source of a private stream sent only 15 of 40 batches of a burst. The test below failed in 21 of 30 runs.

**Cause.** A source that has caught up has a window of at least 16 KiB, but learned of it only with the next request. Without
a change of its detail, that was the renewal after a second.

**Fix.** A request is due as soon as a source with a smaller window has caught up.

**Test.** `two_replicas_send_digests_and_only_a_private_stream_has_spare_sources`.

**Cost.** One more request each time that such a source catches up.
