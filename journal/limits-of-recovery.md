# What no recovery can do

These known issues were examined for a fix. Each has an expected-failure test in `kestrel-storage`.

## A batch that no disk holds

Test: `known_issue_batch_that_every_disk_has_lost_alike_is_not_recovered`.

Two histories that differ only in bytes which every disk has lost leave the same files, so no procedure returns the right one
for both. Likewise, a batch that at most `f` firms hold looks the same whether they are correct or lie. More copies move
that limit and do not remove it.

The consequences were narrowed instead: [undecodable copies](bug-salvage-needs-decodable-copies.md) are merged,
[archive blocks](bug-compressed-damage-loses-batches.md) are restored from their parity or named as lost,
[cursors](bug-cursor-skips-fills-after-recovery.md) and [sessions](bug-lost-session-reported-as-closed.md) learn of the loss,
[evictions](bug-salvage-readmits-evicted-keys.md) survive it, and the lost history enters neither a
[later recovery](bug-recovery-merges-abandoned-history.md) nor, against a peer that answers, the [archive](bug-backfill-accepts-another-history.md).
Two consequences could be fixed and are not. Positions recur, because exports and verification rely on their contiguity. A
lost proof can stall the cluster; refusing it needs a range of views for each recovery, and so a round of endorsements in every one.

## A rollback that nobody sees

Test: `known_issue_disk_that_has_lost_its_last_synced_write_is_not_fenced`.

A copy of a disk from time T equals the disk of a replica that crashed at T. If no answering peer holds a later message, the
replica has the same inputs in both cases. Fencing both would fence every replica after a power loss of the cluster, which then
never restarts. Only a counter outside the disk could tell them apart.

[Parity](bug-last-synced-frame-is-dropped.md) restores one stripe of the last frame. A synced frame that loses more equals one whose
write was torn in those sectors. A second sync before
each reply would add a sync to every request, and damage to both frames would have the same effect.

## A proof whose signers have left

Test: `known_issue_true_backup_is_refused_once_its_signers_are_replaced`.

If at most `f` signers are still members, the evicted keys and `f` liars can sign any history with the same signers. A rule
that accepts the true file by itself accepts the forged one. Only a hash chain to a current proof tells them apart, and
a file by itself does not hold one. The refusal changes no file, and `data salvage --backup` still reads the backup.

A signature by the replica's own key would vouch for new backups while that key is a member. It was not built: a backup needs no key
today, and neither existing backups nor those of a replaced key would gain.
