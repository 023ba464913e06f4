# The targets' names, and the tools that measure them

`measuring-targets.md` has the design of `kestrel-lab targets`. This entry has what was added for the rebuilt request path.
All figures are from a 32-core machine at a load average of 35 to 65, and are only indicative.

## Names

Commands and the manual name scenarios. Older entries use the numbers. `target-runs.txt` was converted to the names; its
lines lack `vc`, so their rows have no verdict.

| Target | Cases |
|---|---|
| T1 | `healthy` (and `healthy-*`), against `floor-{10,50,200}` |
| T2 | `backups-*` |
| T3 | `peak`, `peak-dead-2`; `flow-*` for 1,000,000/s on every workload |
| T4 | `primary-*`. `primary-killed-peak` borrows the gap limit, which the target states for the reference load only |
| T5 | `unfair-*` |
| T6 | `fork-*` |
| T7 | `retry-storm`. "Flat" is still a growth of at most 10% |
| T8 | `bursts` |
| T9 | `overload`, `flood-*` |
| T10 | `restart-all`, `rejoin` |
| T11 | `endurance`, and the cores and memory of `healthy` |
| T12 | `large-state` |
| T13, T14 | None: they need several machines. `docs/benchmarking.md` has the recipe |
| T15 | `many-clients`. "About 7 ms" is 4 x the floor with one client, so `floor-many-clients` is no baseline |
| T16 | `vc` in every healthy case; `many-clients-long`, `slow-sync`. Packet loss has no case |
| T17 | `feeds` |
| T18, T19 | None |

## The floor

With one client, `kestrel-lab floor` must equal the stand-alone reference that the targets refer to. Ten alternating pairs of
2 s at 150,000 requests/s, both with a send interval of 100 us:

| Program | p50 ms: median (range) | p99 ms: median (range) |
|---|---|---|
| Reference | 2.33 (1.85 to 3.01) | 6.9 (4.2 to 53) |
| `kestrel-lab floor` | 2.14 (1.77 to 2.78) | 7.1 (4.7 to 14) |

They agree within this machine's noise. The comparison was not repeated on a quiet one. The reference spaces requests evenly,
sleeps for its interval plus the timer slack, and has a reader thread per replica; the floor has Poisson arrivals, an exact
timer and one thread.

A first reply thread answered each sync's group by itself. With 1,000 direct clients it fell behind (p50 937 ms). It now
answers all waiting groups together (p50 35 and 45 ms, on saturated cores).

These choices were reasoned, not measured:

- The log thread replies to at most four sources itself. With more, a second thread does, so that the next sync starts at once.
- Every frame has a 20-byte reply with its stages, and the client samples. A source still gets one packet per replica and sync.
- Frames carry the intervals, so that a search for the best ones restarts no server.
- Threads are not pinned by default, because the reference does not pin them. The product does, and `thread-placement.md`
  shows that this matters, so the true limit may be that of `--pin-threads`.

## The generator's cost

At 2,000,000 requests/s on 8 threads, a request may cost a thread 4 us. No cluster on the loaded machine held that rate, so one
thread ran its share: 250,000/s from 2 keys and 5,000 sessions against 250,000 resting orders, with a history. From samples of
one run each, the preload included:

| Workload | Load thread, us per request |
|---|---|
| `reference` | 2.1 |
| `old-cancels` | 2.7 |
| `long-lived` | 2.3 |

Drawing the requests took about 13% of that, and the table of unfinished requests 14%, which was then made smaller. The client
library and the kernel took most of the rest.

## Checking the streams

| Option | Result |
|---|---|
| A probe that fills one order piece by piece (`bench-fills`) | Checked only its own fills, and timed no sweep. Removed |
| Look each event's taker up when it arrives | Not built. It needs a table that all load threads lock |
| Note positions and quantities per thread, and compare after the run | Chosen. One bit per request and depth subscriber, and one entry per taker and stream |

A completion does not name its batch, so a stream ends at the first batch stamped 0.5 s after the last completion.

## Counting view changes

A logged suspicion is no view change: one replica's timeout moves nobody, and that view later ends by rotation. A view counts if
three replicas suspected its primary, or if its term was cut short, which also covers a primary that resigns.

## Verifying floods

The reference book scans as the product does, but through hash maps. Verifying 2 s of `flood-fok` took 31 s, and of
`flood-mass-cancels` 7 s.
