# A small log, the restart time, and the cost of the archive

## Problem

The log was released only by checkpoints, so it grew to about 250 MB at the reference load, and every byte of that was first filled
with zeros (`thread-placement.md`). A restart of all seven read and verified all of it, and took 3.9 s against a target of 3 s.

## Method

    kestrel-lab targets T1 T10-restart --repeats 1

A 32-core AMD EPYC virtual machine that ran nothing else, with the three variants in turn, three times. The first is commit 3c7e107 and
the second db1d890, which also reuses the snapshot's buffer. The third is db1d890 with the default `checkpoint_interval_us` halved.
Each figure is the median, with the worst run in brackets.

| Variant | Restart gap, s | p50, ms | p99, ms | p99.9, ms | Peak MiB |
|---|---|---|---|---|---|
| Checkpoints release the log | 4.79 (5.19) | 3.25 (3.54) | 6.13 (10.4) | 9.36 (15.8) | 654 (658) |
| **The archive releases the log** | 4.04 (4.21) | 3.10 (3.32) | 5.28 (5.89) | 7.76 (8.18) | 680 (689) |
| Also a checkpoint every 12.5 s | 1.94 (1.96) | 3.02 (3.23) | 4.65 (6.30) | 6.16 (9.06) | 670 (673) |

The first variant's worst run had four times the others' wait for the host's CPUs. The gain in the restart lies outside the spread, and
the gain in latency does not. Commit 0cd7bdb was not part of this series.

## The small log

A segment is recycled once the archive is durable through its batches and 32 MiB of later segments are closed. That costs one sync of
the archive per 16 MiB. The start replays the archive, which damage to a checkpoint needed anyway (`salvage.md`).

- In one run of 50 s each on a shared machine, the log ended at 125 instead of 257 MB, and a replica wrote 699 instead of 866 MB.
- Without the 32 MiB, a segment would live for 125 ms at the highest rate, which an export or a backup could lose a race against. That is
  arithmetic; it was not tried.
- Four replicas at the reference load for 30 minutes, pruned every 45 s, on a shared machine: the log stayed at 115 MB and the checkpoints
  at or below 80 MB. The event streams grew by 14 MB per minute, to 419 MB of their limit of 1 GiB.

## The restart

The wrong guess was that reading the log was most of it. A profile of one start shows 0.3 to 0.9 s for restoring the engines, and then
both engine threads busy to the end, while the thread that reads and decodes is idle two thirds of the time. The scenario replays 5 million
requests, serially. On a shared machine the bare engine takes 345 to 470 ns per request, and the speculative one 450 to 530.

| Option | Gain | Verdict |
|---|---|---|
| Replay without replies and undo | At most 12 to 24%, and only if the final engine, which also records events, catches up after the start | Not built: it does not reach 3 s |
| Local snapshots between checkpoints | That of a shorter interval | Not built: the same costs, with a second mechanism |
| Half the checkpoint interval | 4.04 to 1.94 s, with no measurable cost at the reference load | The only one that meets the target |

The default is still 25 s. The limit is part of the cluster id, and its cost with 20 million orders (361 MB per checkpoint) and with
subscribers (twice as many pauses of the events) has not been measured. The scenario kills about 10 s after a checkpoint; the worst
moment is about 14 s after one.

## The snapshot and the archive

    cargo run --release -p kestrel-storage --example archive_costs -- CLUSTER_DIRECTORY

9 million requests of the reference flow, 34 bytes each, on a shared machine (load average 17 to 31). Ranges are over two to five runs.

A snapshot of 2 million orders (40 MB) takes 59 to 83 ms in a new buffer and 31 to 43 ms in a used one. The difference is page faults,
so the ledger keeps the buffer. It also waits for the event index to be durable before the snapshot, which could overlap.

| Encoding, compression and checksum | ns per request | Bytes per request |
|---|---|---|
| **zstd level 1** | 147 to 239 | 19.9 |
| Level -1 | 127 to 207 | 21.3 |
| Level -7 | 70 to 114 | 27.7 |
| Level -7 with entropy-coded literals, an experimental parameter | 93 to 115 | 23.2 |
| Level -1000 with those, which is entropy coding alone | 46 to 65 | 25.9 |

Level 1 stays. It needs 0.3 to 0.5 cores at 2,000,000 requests/s, and 0.03 at the reference load. The faster settings would save at most
0.03 cores there, for 17 to 39% more disk.
