# The backfill accepted a proven history that was not the replica's

**Found by.** A model that tested storage and recovery.

**How it showed.** By reading, and then in the test: one peer's runs of an abandoned history entered the archive.

**Cause.** A valid commit proof sufficed, and nothing compared the answer with the local hash chain.

**Fix.** An answer must agree with the local history at both ends of the gap. It counts with `f + 1` peers, with a chain to
the gap's end, or with only current signers once no other peer has it.

**Test.** `backfill_refuses_a_proven_history_that_does_not_lead_to_its_own`.

**Cost and limits.** Each batch is fetched `f + 1` times, so the pause between requests fell from 50 to 20 ms. At first this
[gave up some true batches](bug-backfill-gives-up-after-eviction.md).
