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

# Release 0.3.0

p50 / p99 in ms. `pacing.md`, `references.md`, `accounts.md` and `execution-pipeline.md` have the options. Formats: `docs/upgrading.md`.

| Target | Figure | Verdict |
|---|---|---|
| P1-P4 | 72,000 fresh seeds, 760 s of chaos at up to 60,000/s, both upgrades, ten real power losses of all seven | No violation |
| T1 | 2.33 / 4.2 against 2.63 / 6.4 at 30394c2, with overlapping ranges; floor 1.13 / 1.8. p50 2.25 against 2.09 at 0cd7bdb | Missed |
| T2 | Two dead 3.2 / 5.9, two lying 4.0 / 8.5; 12 s on a contended host | Missed |
| T3 | 600,000/s from 1,000 keys at 1 Gbit/s for 60 s: 41 / 90, limit 72. 16 keys: 1,400,000/s at 20 / 52 for 6 s. One machine, 1,000,000/s: p99 271 on a contended host, 14 earlier | Missed. Rule out a regression on one machine first |
| T4 | Gaps of 31, 7 and 95 ms | Missed; no work done |
| T5 | 347 to 416 ms, three of eight cases | Met in those |
| T6, T12, T19 | | Not measured |
| T7, T8 | Memory +17%; drained in 13 ms | Missed |
| T9 | p99 14 with orders, 115 with sweeps, without the quotas of `cluster assemble` | Missed; sweeps are worse than before (`removal.md`) |
| T10 | Restart 1.7 s; rejoin 1.3 s at p99 13, with one view change | Restart met, rejoin missed |
| T11 | 1.9 cores, against 1.6 at 30394c2; 750 MiB | Missed, and worse. Every quorum is now verified |
| T13 | 9.8 / 18.5, floor 11.3 / 25.6, 30394c2 10.9 / 21.6. With 8 ms: 19.3 / 27.1, floor 19.4 / 28.7 | Met in 10 and 20 s runs. Slow backups and four machines not run |
| T14 | 16 machines: 17.4 / 35.8, floor 14.1 / 32.5, 30394c2 20.1 / 38.2. Another series: 18.7 / 36.8, 10.9 / 24.5, 20.8 / 42.0 | Missed: 1.2x and 1.7x |
| T14, 977 client machines | 28.3 / 58.4, floor 16.7 / 40.7. Through a killed primary 26.8 / 59.2; both histories verified, nothing refused. Stages over the floor: `network` 4.4, relay 2.2, `commit` 1.7, proposal and vote 1.3, the rest 2.0 | Latency missed: 1.7x and 1.4x. P1-P4 held |
| T15 | 10.7 / 42 against 21.5 / 46, without IFMA; floor 1.7 / 3.9 | Missed |
| T16 | Only rotations in twelve runs of 20 s across machines | Ten minutes and loss not run |
| T17 | Requests 11.6, fills 23 at p99 | Missed |
| T18 | Adds 1.2 / 2.8; 150,000/s not shown | Missed |

The second series of T14 failed `verify` for real-time order, on both builds. It allowed 50 ms between machines, and two clocks were then measured
95 ms apart. The repeat allowed 150 ms, and passed. Measure the clocks first.

## Next

1. Wrong answers and stalls that remain: a gateway with a new key and an empty directory becomes active beside the old one, so a resend can double an
   order (it needs firm-wide ownership of a CompID in the replicated state); takers get `RemovalInProgress` for 3.8 s after a large kill switch
   (`removal.md`); a joining member reaches 1.6 GiB at saturation; successive groups of wrong clocks (`clock-checks.md`); reply copies (`accounts.md`).
2. Not built: overlapping syncs (`sync_wait` is 1.4 ms), a relay on several threads, datagrams. Queueing and signing are still under the lock, and `Shared` remains.
3. T15's tail, T11's cores, T4, and the sweeps of T9.
4. The final check at full length, with Python and the gateway's machine in the power losses.

# Release 0.3.0, second pass (12dd354)

p50 / p99 in ms. The options are in `relay-threads.md`, `datagrams.md`, `overlapping-syncs.md`, `mempool.md`, `fill-latency.md` and `failover-gap.md`.
"Contended" means that the host withheld much of the CPU time: a healthy run then took 4.3 / 8.9 to 5.9 / 11.

| Target | Figure | Verdict |
|---|---|---|
| P1-P4 | 100,080 fresh seeds; 30 minutes of chaos with 250 million verified requests; both upgrades; ten real power losses with the gateway's machine | Met |
| S1, S2, S3 | Full rate with two dead or slow; view-change messages of 2.8 KiB; 1.54 transmissions per request | Met; for memory see T7 |
| T1 | 2.19 / 4.05, against 2.21 / 4.28 at 0cd7bdb; floor 1.2 / 1.8 on another host | Missed; no worse than 0cd7bdb |
| T2 | Two dead 4.1 / 13, slow 4.7 / 34, lying 5.2 / 17; contended | Missed |
| T3 | Unverified, 60 s, 1 Gbit/s: 600,000/s from 1,000 keys 36 / 92 (limit 69); 16 keys, 1,000,000/s 16 / 63, 1,400,000/s 28 / 324. One machine, 1,000,000/s: p99 15 | Missed |
| T4 | Gaps of 5.0, 5.7, 47 and 46; an earlier cut-off run 51.7 | Met in one run each |
| T5, T6 | 339 to 724 in all eight cases; 2.8 KiB, one batch | Met |
| T7 | Memory +15% | Missed |
| T8 | 2,027; contended, where ordinary requests pass the 10 ms that end a drain | Missed |
| T9 | p99 10 to 11 under quotas, against 4.1 quiet and 8.9 contended; 80 without | Not shown |
| T10 | Restart 1.6 s; rejoin p99 10.6 | Restart met, rejoin missed |
| T11 | 1.9 cores, against 1.5 to 1.6 at 0cd7bdb; 640 MiB | Missed |
| T12 | p99 2.4x, contended; memory 7x | Missed |
| T13 | 9.7 / 20, floor 10.0 / 32, 30394c2 11.8 / 22. Two backups 20 ms slow: 17.2 / 37, one run without a healthy one beside it | Healthy met; slow backups missed |
| T14, 16 client machines | 16.8 / 34.5, floor 13.1 / 27.3, 30394c2 23.4 / 44.8 | 1.28x and 1.26x at the medians; 1.2 to 1.6x in other series. Not robustly met |
| T14, 977 machines | Not repeated; 1.7x and 1.4x at 28c093e | Missed |
| T15 | Contended, no IFMA: 27 / 132, against 37 / 76; floor 3.3 / 8.3. Unverified 4 s runs with IFMA: 7-10 / 20-24, against 14-15 / 30-39 at 28c093e | Missed; **p99 worse than 30394c2** |
| 100 direct keys | 5.1 / 9.8 and 6.0 / 13.1, unverified | Not shown |
| T16 | Ten minutes with 0.1% loss: one of 77 terms ended 1.3 s early, for `delay`. Slow syncs: none | Missed |
| T17 | 8.2 / 103, fills 163, contended; a prototype 3.1 / 8.0, fills 13.6 | Missed |
| T18 | Adds 0.9 / 1.2; 150,000/s for 8 s at p99 32-154 | Missed |
| T19 | Idle cluster: export 45x, prune 18x, verify 11x, CSV 9x | CSV missed; not run beside trading |

Seven replicas on four machines, with 5 ms added to each round trip, took 29.7 / 67, verified. The floor's intervals were not tuned again.
Six more local runs were discarded, because the floor itself took 2.3 to 6.2 at p50.

## Next

1. Faults: the first takers after a kill switch read the ended orders once, 36 to 80 ms per million (E1); a joiner reaches 1,059 MiB, and one restart under chaos took 77 s
   of repeated transfers (E11); drop copies of older orders without a ClOrdID (D21); CompID hashes are unkeyed.
2. T15's p99 without IFMA lies in `network`, probably in front of the primary's client threads; not traced. T16: suspicions of delay add up over a whole view, and the three
   were 2.4 s apart. Let them expire.
3. Datagrams gain 7%, and 18% at an MTU of 1,500 with loss. They need congestion control.
4. Pacing still has two modes: either single rule costs 0.7 ms across machines, or 1.6 on one. The firm's accounts are still separate per cost, and rare signatures remain under the lock.
5. T1, T2, T8 to T12 and T17 lack a quiet breakdown or three alternatives.
6. At a load average of 100, `hangup_reloads_the_sessions...` and `lying_primaries_lose_no_request` failed once each, by their logs from stalls. They are unchanged.
   `answers_go_only_to_the_process...` also timed out there. A resend was added to it and then reverted; the cause, perhaps a view change under the 41 ms timeout, is open.

## Last review (partial)

The 692-file diff was not reread whole: only the replica's answer path, and the relay's writer and client table. Neither sends before the node releases a batch. To mend:

- `clients/answers.rs` still stores encoded replies and takes them at once, a leftover of encoding during the sync. Only the local commits need storing.
- `encode_batch` and `queue_copies` each charge a copy, and only the first charges a backlog. Make that one function.
- `simulator/quotas.rs` and `client_links.rs` share 16 lines, and `client_links.rs` repeats 12 (reported by a scan; not opened).
- `chaos --kestrel` gives clients 120 s more for its new salvages, and accepts flagged FIX repeats after lost gateway writes.
- The manual carries two faults as caveats: D21's drop copies, and the unkeyed CompID hash, which this change introduced.
