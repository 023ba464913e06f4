# A damaged base was not fetched again (partly fixed)

**Found by.** The model that made [a backup report it](bug-backup-hides-damaged-base.md).

**How it showed.** CSV exports failed until the next prune, although a peer had the same checkpoint.

**Cause.** The running replica checked only the archive's blocks, and the backfill asked only for gaps.

**Fix.** The scrub reads the base too. After damage, the backfill asks each peer once for that checkpoint.

**Test.** `damaged_base_is_fetched_from_a_peer_with_the_same_base`.

**Open.** If no peer has pruned to the same checkpoint, no disk holds that state, and only the firm's earlier logs can compute it. The signed
log stays exportable, and `audit extract` writes the rows. See `known_issue_damaged_base_that_no_peer_shares_stays_until_the_next_prune`.
