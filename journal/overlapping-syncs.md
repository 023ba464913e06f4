# Several syncs of the log in flight

## Problem

Across machines a sync takes 0.8 to 3 ms, and a record waited 1.4 ms at p50 for its sync to start. On the commit path a
certificate arrives while its batch is being synced. The guess was that a second write in flight would remove most of that wait.

## Measurements

A prototype had one thread per write. *Depth* is the number in flight. *Eager* means that every batch and every certificate starts a sync at once.

One 32-core machine, reference load, three alternating verified runs of 4 s. Medians of p50 / p99 in ms, with the worst in brackets:

| Option | Healthy | Its fast path; cores per replica | Two backups dead |
|---|---|---|---|
| Depth 1 | 2.39 / 6.7 (3.21 / 7.0) | 91%; 1.95 | 2.93 / 5.22 (2.98 / 5.23) |
| Depth 2 | 2.73 / 7.0 (3.02 / 7.1) | 93%; 1.87 | **2.72 / 4.53** (2.80 / 4.74) |
| Depth 2, eager | 2.80 / 6.3 (2.88 / 6.4) | 73%; 2.09 | 2.78 / 4.52 (2.81 / 4.56) |
| Depth 4, eager | 2.56 / 6.8 (2.71 / 9.6) | 74%; 2.14 | 2.88 / 4.85 (2.90 / 4.96) |

Across machines, with the depth drawn anew every 300 ms of one run, at p50:

| Case | Depth 1 | Depth 2 |
|---|---|---|
| 1,000 keys, eager, 30 s | 20.73 +- 0.21; `sync_wait` 0.57, `sync` 1.57 | 20.81 +- 0.20; `sync_wait` 0.25, `sync` 1.87 |
| 16 keys, 45 s | 10.35 +- 0.10 | 10.28 +- 0.11 |

**The guess was wrong where it mattered most.** Across machines the sync grows by what the wait shrinks, presumably because the
device runs one flush at a time. The only gain is on one machine without the fast path: 0.2 ms at p50 and 0.7 ms at p99.

## Decision

**Not adopted.** The commit "Keep two durable writes of the log in flight" has the implementation, and its successor removes it.
It made `backup_that_ignores_its_clients_adds_at_most_one_hop_and_one_sync` fail: the backup added 702 us, and the limit is 700. With the second
write allowed only while some replica is behind, the test passed once, and then failed with 709 and 727 us on later commits. The cause was not found.
Such a backup is not behind, so certificates still wait for the next batch, and the test probably has no margin. That wait must go first.

The stored format is unchanged. Each frame's header already held the synced offset, and recovery already dropped everything after a
hole above it. New is that the offset, and the node's messages, follow the contiguous durable prefix. Damage can now pass for a torn
write in the last two frames instead of the last one, until the next write or the idle mark.

| Property | Test | Mutant |
|---|---|---|
| Nothing is released past a hole; a power loss never fences | `power_loss_during_overlapping_writes_keeps_the_synced_prefix_and_never_fences` | `4g`, `4h` |
| A hole below the recorded prefix fences | `hole_is_damage_only_below_the_prefix_that_a_later_frame_records` | |
| A failed sync is final for both writes | `failed_sync_fails_the_other_write_in_flight` | |

In the simulator, each frame reaches the disk at the start or the end of its own delay, so frames persist out of order there too.
