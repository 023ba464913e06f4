# An empty base ends the backfill for good

**Found by.** A model that checked the fixes to the storage.

**How it showed.** A replica dropped a damaged first archive block, which all peers had pruned. One peer then restored a backup that held
the block. The replica did not fetch it, and its CSV exports kept failing. Before the [empty base](bug-archive-without-base-cannot-be-exported.md)
existed, it filled the gap and exported all 24,072 requests.

**Cause.** The backfill writes the empty base after one complete pass. The archive's index treats it like the base of a prune, so the
batches through it are no gap any more, and nobody is asked for them again.

**Status.** Open, and no fix was tried. No batch is lost: the restored peer exports them, and the replica's signed log covers the rest.
The index would have to keep the gap for the backfill while the reader begins after it, and remove the empty base once the gap is filled.
Undoing the empty base would leave such a replica without any export.

**Test.** `known_issue_batches_before_an_empty_base_are_not_fetched_from_a_restored_peer`.
