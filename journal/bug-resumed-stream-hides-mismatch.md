# A resumed stream never reports a mismatch

**Found by** a model that tested the event streams.

**Symptom.** `watch --after` with the `cluster.toml` of another cluster waited for ever.

**Cause.** Mismatches were examined only when the search for the start timed out, and `Start::At` has none.

**Fix.** A stalled subscription fails with `Mismatch` once `f + 1` replicas, or all its relays, have had one for 10 s.

**Test.** `resumed_stream_reports_replicas_of_another_cluster`.

**Cost.** None.
