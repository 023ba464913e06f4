# The request path: the state of its targets, and what to do next

`pacing.md`, `threads.md`, `signature-verification.md` and `votes-before-the-sync.md` have the options. `docs/performance.md` has
the current figures. Times here are p50 / p99 in milliseconds. On the day of these runs every host was contended.

## Verdicts

| Target | Figure | Verdict |
|---|---|---|
| T1 not worse than 0cd7bdb | 2.45 / 4.8 against 2.12 / 3.8; floor 1.12 / 1.7 | **Missed.** See below |
| T2 | p99 5.0 to 6.7 against 5.2 healthy, single runs of 12 s | Within 1.25x except two liars; not run at full length |
| T3 | 1,000,000/s at p99 12 to 15; 1,400,000/s at 58 | Missed. `roofline.md`: 2,000,000/s needs 43 cores |
| T4 | Gaps of 23.5, 7.9, 89 and 90 ms | Killed misses 20 ms; the others are met, in single runs |
| T5, T6 | 324 to 601 ms; 2.8 KiB | Met in single runs |
| T7, T8, T12 | | Not measured on this code |
| T18 | Adds 5.2 / 76 (the best run 1.8 / 5.7). The main thread needs 20 us per request | **Missed**, and above the 6.9 recorded for 0cd7bdb, which was not run beside it |
| T9 | `work-sharing.md` | Sweeps miss; the others only on a loaded machine |
| T10 | Restart 1.8 s; rejoin votes after 1.2 s at p99 34, with one view change | Restart met; the rejoin's p99 missed, on a contended host |
| T11 | 1.6 cores, 671 MiB | Cores missed; 30 minutes not run |
| T13 | 13.7 / 25.5, against 15.3 / 33 at 0cd7bdb. Best floor run 7.7 / 14.9 | Missed against that run (1.8x, 1.7x). The other floor runs had a p99 of 41 to 197 |
| T14 | 1,000 keys on 16 machines: 26 / 60 against 44 / 102. On quieter machines 19 / 35 (`pacing.md`) | 1,000 machines not run |
| T15 | 24 / 46 against 37 / 81. On a quiet host, 3 s runs: 10 / 22 with IFMA, 16 to 18 / 31 to 35 without | Missed |
| T16 | No suspicion in 3 x 60 s of T15 (0cd7bdb: 6 to 11 each), 6 x 30 s across machines, 210 s with 0.1% loss, 12 s of slow syncs | No ten-minute run. Before two loss runs, a primary was found unreachable during the start or the preload |
| T17 | Requests 3.8 / 11, fills 24 at p99. In a 15 s run, fills 115 | Missed |

## T1

In the series above, the preload left the first view on the commit path in all three runs (fast path 90%, 640 batches/s in its
first second). A client's report now counts for nothing while the primary's executor has a backlog, and the fast path's share
was 98 and 99% in two of the next three runs. That series ran on a host that made the virtual CPUs wait for 30 to 290 s per run, so
it decides nothing: 4.8 / 11.4, 2.8 / 6.5 and 2.3 / 26, against 5.5 / 15.1, 5.7 / 15.3 and 2.7 / 6.8 for 0cd7bdb. Repeat it first.

The `execution` stage is 0.11 ms at p50, because the executor waits behind the peers thread's six votes. Deferring three of
four votes removed some of that (`threads.md`).

## With a long round trip

Seven replicas on four machines with 8 ms: 25.3 / 44.8 and 24.4 / 37.3, against 24.4 / 39.6 and 23.3 / 35.5 for 0cd7bdb, and a
floor of 15.7 / 25.9 and 14.9 / 22.6. The network stage alone is 16 to 17 ms. So the rebuild gains nothing there: the commit path
costs a further hop, and the fast path wins 80% of the races.

## Next

1. Repeat T1 on a quiet host, and close any remaining gap.
2. T15. Its largest stages are `network` (6.0 ms) and `relay_network` (5.3 ms), which on one machine are queues in the four
   relay threads and the generator. The relays use 3.0 cores, share CPUs with the replicas, and are not pinned. Untried: relays with
   reserved CPUs, several threads per relay, and one write per relay and round for all of the generator's keys.
3. T17. The likely cause of the fills' tail is the checkpoint, whose snapshot runs on the thread that emits events. It was not traced.
4. `targets flood` did not end within 400 s at full scale. At a tenth of the scale, `flood-fok` and `flood-mass-cancels` took 47
   and 24 s longer than the other floods. The guess is the reference book in `verify`; it was not profiled.
5. T18. Move the client library and the formatting of reports off the gateway's main thread, and compare with 0cd7bdb.
6. The 1,000-machine run through a primary failure, ten minutes of T16, and 30 minutes of T11 and T19.

## Lost measurements

A series of 60 s runs across machines was lost, because the machines were released before its results had been copied.
