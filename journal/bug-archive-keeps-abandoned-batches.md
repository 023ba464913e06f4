# An archive kept abandoned batches after a second salvage

**Found by.** A model that checked the fixes of salvage.

**How it showed.** A firm that had missed the first recovery took part in the second with its old disk. The right history was
selected, but that firm's `audit export` failed with "the stored hash chain breaks". `data inspect` and `data repair` found nothing.

**Cause.** A recovery moved aside only what follows the recovered final sequence. It then skipped each run whose sequences the
archive held, without comparing digests.

**Fix.** The plan compares the own proofs, checkpoints and archive with the recovered history, by digest and by its recovery batches.
After a conflict, the log, the event streams and all files after the last shared batch are moved aside. A marker keeps that batch across
a crash, because the moves remove the evidence.

**Test.** `disk_that_missed_a_recovery_drops_its_abandoned_batches_in_the_next` and
`crash_at_every_operation_of_a_recovery_of_a_forked_disk_can_be_repeated`.

**Cost and limits.** If no digest marks the fork, two speculation windows before the recovery batch are moved too, and fetched again. A
shorter history that an earlier release has abandoned goes unnoticed if no file overlaps it; the backfill then leaves a gap.
