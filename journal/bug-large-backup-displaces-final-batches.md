# A large backup made a salvage lose final batches

**Found by.** A model that tested the operator's tools.

**How it showed.** Four firms with undamaged disks added `--backup`, and the report named 708,396 completed requests as lost.

**Cause.** A recovery holds at most 128 MiB of each firm's batches, and frees them when a final run passes them. No run ends among old
batches that nothing links to the checkpoint, so they kept the budget, and every later batch of that firm was ignored.

**Fix.** At the limit, the batches before the oldest known ancestor of the checkpoint are dropped. A second copy of a batch is not charged.

**Test.** `old_batches_of_a_large_backup_do_not_displace_the_later_history`.
