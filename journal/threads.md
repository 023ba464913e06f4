# Which thread runs the node, and where the threads run

`thread-placement.md` has the measurements that led to pinning. This entry has the rebuilt server.

## Problem

A node with a thread of its own would put five hand-offs on a request's path. Waking a sleeping thread takes 70 us on these
virtual machines, and costs the waker 20 us. So the node is behind a lock, and the thread that has input runs it.

The first version was slower than 0cd7bdb on one machine: 2,470 / 4,600 us against 2,110 / 3,800.

## Conditions

As in `pacing.md`: 32 cores without AVX-512, 16 keys, 3 s runs, p50 / p99 in microseconds. Figures are medians of three to six
alternating runs. Runs in which the host made the virtual CPUs wait are left out. `a` and `b` are a replica's two reserved CPUs.

## The trace

Temporary probes on one clock, in microseconds after the primary closes a batch. All threads may use both CPUs.

| Event | Primary | Slowest replica | The same, in the slowest 2% of batches |
|---|---|---|---|
| Peers thread wakes | | 248 | 321 |
| Sync requested | 58 | 315 | 745 |
| Log thread runs | 128 | 516 | 1,140 |
| Written | 313 | 728 | 1,566 |
| Flushed | 557 | 1,009 | 2,114 |
| Replies written | 737 | 1,170 | 2,332 |
| Next batch closes | 957 | | |

The log thread starts 200 us late at the slowest replica. It was asleep (70 us), queued behind the peers thread's six votes,
or still writing the previous batch's replies.

## Placement

| Peers, log, executor | 150,000/s | 1,000,000/s |
|---|---|---|
| a, b, the shared CPUs | 2,510 / 5,350 | Not sustained |
| a, b, a | 2,340 / 4,500 | Not sustained: 900,000/s |
| a, b, either | 2,430 / 4,990 | 12,200 / 53,000 |
| a, b, b | 2,330 / 4,500 | 7,800 / 13,000 |
| a, a, b | 2,815 / 5,050 | 5,030 / 10,150 |
| All on either | 2,470 / 4,770 | 5,000 to 5,900 / 10,500 to 12,500 |
| a, b, a third CPU; three CPUs for everything else | 5,200 / 19,400 | 21,600 / 227,000 |

No fixed placement suits both rates. The peers thread therefore moves from the executor's CPU to the log thread's while the
executor is over 60% busy, and back under 35%.

Client threads on all replicas' CPUs looked a sixth better with 1,000 keys in one series. Over three series the difference was
within the spread, and it cost 70 us with 16 keys, so they stay on the shared CPUs. One client thread instead of four gave 2,985 /
5,870, and eight gave no gain.

## Each change by itself

| Change | Latency |
|---|---|
| a, b, b | 2,330 / 4,500 |
| The peers thread wakes the log thread when a proposal arrives, which then polls for up to 100 us | 2,250 / 4,560 |
| The log thread leaves its remaining replies to the client threads once a sync waits | 2,340 / 4,860 |
| a, b, a with both (chosen) | 2,320 / 4,600 |
| The same, and three of four votes wait for the next message | 2,295 / 4,380 |
| 0cd7bdb in the same series | 2,185 / 4,210 |

Deferring votes was not adopted: the `Stored` notices travel with them, so fills would reach their makers later.

| No gain | Latency, against 2,465 / 4,600 |
|---|---|
| The primary's log thread writes half of the six proposals | 2,510 / 4,630 |
| The primary starts its own sync after the six writes | 2,515 / 4,845 |
| Client threads write half of the replies; all of them | 2,540 / 4,660; 2,520 / 4,700 |
| A batch closes on all seven notices | 2,490 / 4,570 |

## Not built

- The peers thread submits the write itself, through `io_uring`. It would save the remaining wake-up, but the storage crate's
  `Disk` interface and its simulated power loss are synchronous.
- Busy-polling gains a tenth (`thread-placement.md`) for a quarter of a core per replica, and the limit is 1.5 cores.
