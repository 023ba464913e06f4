# After an eviction, the backfill gave up an archive that one peer held

**Found by.** A model that checked the fixes of storage.

**How it showed.** A new disk adopted the base of the pruning peers, and `status --all` passed.

**Cause.** The [stricter backfill](bug-backfill-accepts-another-history.md) accepted such proofs only if one answer reached
the end of the gap.

**Fix.** It then asks for the end of the gap, and continues backwards.

**Test.** `backfill_from_one_peer_needs_proofs_that_a_correct_member_has_signed`.

**Cost and limits.** Each answer becomes a file of its own. The test existed, and had wrongly been changed to expect the gap.
