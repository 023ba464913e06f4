# Log writes, and the background writes beside them

## Problem

A reply waits for one sync at each replica, and the fast path waits for the slowest of seven. So the sync sets the
latency, and anything else that the replicas write to the same disk sets its tail.

## Method

    cargo run --release -p kestrel-storage --example log_writes -- DIRECTORY SECONDS CASE...

Seven logs on one disk receive the same records, 150,000 requests of 64 bytes per second. The figure is the time until all
seven hold a record durably. Hardware: a 32-core AMD EPYC virtual machine, a virtio disk with a write-back cache and no
FUA, ext4 without a journal, mounted with `discard`.

**All figures are from a shared machine** (load average 10 to 42), in runs of 2.5 or 3 s. Each is in milliseconds: the median
of three alternating runs, with the worst in brackets. Tail differences under about 2x are noise.

## How to write

| Case | p50 | p99 | p99.9 |
|---|---|---|---|
| Page cache, `fdatasync` (as the latency floor does) | 0.91 (1.09) | 1.59 (5.46) | 6.42 (9.32) |
| **Direct, `fdatasync`** | 0.82 (0.93) | 1.52 (9.97) | 4.38 (19.32) |
| Direct, `O_DSYNC` | 0.83 (0.97) | 1.58 (7.66) | 5.28 (9.96) |
| io_uring, direct write linked to `fdatasync` | 1.05 (1.05) | 2.19 (7.57) | 3.33 (10.10) |
| io_uring, direct, `O_DSYNC` | 0.75 (0.83) | 1.39 (4.92) | 5.38 (7.42) |
| Page cache, 2 in flight | 1.35 (1.51) | 2.49 (4.65) | 3.26 (6.08) |
| Direct, 2 in flight | 1.18 (1.25) | 1.99 (11.36) | 4.59 (24.66) |
| `O_DSYNC`, 2 in flight | 1.15 (1.24) | 5.58 (6.98) | 15.72 (20.24) |
| io_uring with `O_DSYNC`, 2 in flight | 1.05 (1.32) | 3.26 (7.63) | 5.51 (11.25) |
| Direct, 4 in flight | 1.63 (1.78) | 5.93 (7.02) | 11.25 (14.16) |
| One log, direct | 0.24 (0.33) | 0.80 (3.91) | 4.51 (7.30) |
| One log, direct, 2 in flight | 0.25 (0.30) | 0.49 (0.64) | 2.09 (9.92) |
| 1,000,000 requests/s, page cache | 1.06 (1.41) | 3.39 (8.56) | 6.63 (23.56) |
| 1,000,000 requests/s, direct | 0.99 (1.06) | 3.92 (6.37) | 11.33 (13.44) |
| 1,000,000 requests/s, direct, 2 in flight | 1.23 (1.34) | 2.98 (5.76) | 5.02 (18.85) |

Each write in flight has its own thread, and with io_uring its own ring. One log through the page cache gave a p50 of 4.3 ms
in two runs and 0.27 ms in the third; that is unexplained.

The log uses **direct writes with `fdatasync`, one in flight**.

- Direct I/O gains about 0.1 ms at p50, which is within the spread of the runs. It also keeps the log out of the page cache.
- The guess was that a second write in flight would hide the wait for the first. With seven logs it costs 0.3 to 0.4 ms at
  p50: one log takes 0.24 ms and seven take 0.82, so the shared device is the queue. With a disk per replica it may
  shorten the tail, and the frame format allows it.
- io_uring with `O_DSYNC` had the lowest p50 in all three runs, by 0.07 to 0.11 ms. It was not adopted, because container
  runtimes often forbid io_uring and the log would need two paths. It is the next thing to try on a quiet machine.

## Background writes

Each log gets a neighbour that writes 25 MB/s, as during a checkpoint. The log is direct.

| Neighbour | p50 | p99 | p99.9 |
|---|---|---|---|
| None | 0.85 (0.91) | 1.43 (1.59) | 2.50 (4.08) |
| Page cache; syncs and removes the file every 32 MiB | 0.79 (0.81) | 89.26 (104.49) | 113.76 (120.70) |
| Direct, 1 MiB, unpaced (113 to 182 MB/s); syncs and removes | 25.59 (27.46) | 53.51 (75.35) | 61.08 (90.85) |
| Direct, 128 KiB every 5 ms; syncs and removes | 1.02 (1.05) | 30.01 (31.97) | 46.46 (51.23) |
| Direct, 1 MiB every 40 ms; one growing file | 0.84 (0.93) | 7.20 (8.04) | 9.21 (10.03) |
| Direct, 128 KiB every 5 ms; one growing file | 0.98 (1.01) | 2.33 (2.80) | 4.52 (5.50) |
| **Direct, 128 KiB every 5 ms; syncs and overwrites one file** | 0.92 (1.15) | 1.66 (2.13) | 2.76 (3.46) |

Each change by itself, at p99: direct instead of cached writes, 89 to 24 ms (1 MiB writes); pacing, 54 to 24 ms; not
removing the file, 30 to 2.3 ms; 128 KiB instead of 1 MiB, 7.2 to 2.3 ms; overwriting instead of extending, 2.3 to 1.7 ms.

The wrong guess was that pacing would be enough. The first version wrote each checkpoint to a new file and removed the old
one, and no slice size helped: 32 KiB gave a p99 of 46 ms, and 1 MiB 24 ms. The cost is the removal, presumably its discard
requests. Checkpoints now overwrite the previous file, as segments do, unless a peer is fetching it or a prune has linked
it. This gain was measured in the benchmark only, not end to end. Archive blocks are padded to 4 KiB so that they are direct
writes too. They extend their file.

A prune must free its files. It unlinks each, and then shortens it by 256 KiB every 5 ms, unless another handle or link
exists. On an otherwise idle virtual machine with a busy host, with `direct,kib=128,pause_us=5000,file_mib=32`:

| Neighbour | p50 | p99 | p99.9 |
|---|---|---|---|
| None | 0.92 (1.58) | 2.62 (7.19) | 5.11 (11.50) |
| Removes each file at once | 1.97 (2.76) | 85.23 (98.29) | 102.80 (111.28) |
| **Removes each file gradually** (`gradual=1`) | 1.99 (2.90) | 7.94 (9.05) | 13.18 (22.84) |

All seven neighbours removed a file at the same time, and the gradual ones wrote less (15 against 24 MB/s). A running
replica still removes two things at once: proof files of one block, and segments beyond `recycled_bytes_max`.

## The format

- **Keyed BLAKE3, not a CRC.** A CRC is linear, so a client could choose bytes that leave it unchanged when a block is lost.
- **Growing a segment** when no spare is ready makes a slower sync, but the log never waits for preparation. The first version
  then recycled the grown length, so segments crept upward with each use. The test of the log's size found it.
- **After a failed `fsync`**, Linux keeps the pages readable and never writes them. The first version evicted them in the
  failing process, which may die first. Recovery now syncs, evicts and only then reads. Rewriting the tail would also work,
  but would touch blocks that may hold synced data.

Nine deliberate faults were put into the code to check the tests: no sync or no eviction at recovery, no fence marker, no
archive sync before a checkpoint, no sync of the previous segment, unkeyed checksums, unverified backfill, recycling a linked
file, and no chaining of frames. The random crashes missed the last, which now has a scripted test.

## Restart

`log-recycling.md` has the later design and measurements.

All seven were killed 20 s after a checkpoint became durable, at an offered 150,000 requests/s with 2 million orders: a 40 MB
checkpoint and about 300 MB of log files each. All seven were active after 4.9, 5.9 and 5.2 s (shared machine, load average
20). The target is 5 s. Reading 1,050 MB from this disk takes 0.85 to 0.95 s, so about 2 s goes into the pass that verifies
the log. That pass came before the replay, so that no event would leave a log that turns out to be damaged.

The precaution was needless: only intact frames with a commit proof execute, and their events are final either way. One scan
now verifies the log and feeds the replay, and damage makes recovery start again from the checkpoint. The gain has not been
measured by itself. One run of the same restart, confined to 16 cores that other work also used, took 6.0 s.
