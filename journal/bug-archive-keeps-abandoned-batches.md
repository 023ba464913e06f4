# An archive keeps abandoned batches after a second salvage

**Found by.** A model that checked the fixes of salvage.

**How it showed.** A firm that had missed the first recovery took part in the second with its old disk. The right history was
selected, but that firm's `audit export` failed with "the stored hash chain breaks". `data inspect` and `data repair` found nothing.

**Cause.** A recovery moves aside only what follows the recovered final sequence. It then skips each run whose sequences the
archive holds, without comparing digests.

**Fix.** None, and none was tried. A fix must find the fork and move the later archive, checkpoints and event streams aside,
safely across a crash. The firm could export if its old disk was erased before the salvage.

**Test.** `known_issue_disk_that_missed_a_recovery_keeps_abandoned_batches_after_the_next`.
