# How long a maker waits for a fill

## Problem

T17 was recorded at a request p99 of 11.6 ms and a fill p99 of 23 ms, without a trace of a fill. Pages now carry one
(`docs/benchmarking.md`). **T17 is still missed.**

The host decides most of that figure. Before any change below, three verified runs of 4 s on a quiet host, without a checkpoint, gave requests
2.66 / 6.2, 2.68 / 4.6 and 2.60 / 4.5 ms (p50 / p99), and fills 10.5, 6.6 and 6.4 ms at p99. Without subscribers they gave 3.21 / 6.7, 2.28 / 3.7 and 2.39 / 7.0.

## Stages

One verified run of 18 s with a checkpoint, with the switches below alternating: requests 3.06 / 8.0, fills 13.6 at p99. In ms:

| Stage | Ordinary fills, median | Fills of sweeps, median | All fills, p99 | Limit |
|---|---|---|---|---|
| `ordering` | 1.16 | 0.99 | 3.16 | The request's own |
| `completion` | 2.03 | 2.36 | 3.13 | The request's own, about 1.8 |
| `ledger_wait` | 0.07 | 0.17 | 0.83 | One wake-up |
| `ledger_execution` | 0.26 | 3.86 | 5.57 | 0, if the first engine kept its events |
| `delivery` | 0.34 | 0.60 | 0.92 | One hop |

The 5.6 ms between the two p99s equal `ledger_execution`: the second execution of a sweep of up to 3,000 fills. Its profile is flat.

## Options

Each switch was drawn anew every 300 ms of one run. "Contended" runs are three on a host that withheld 2 to 4 cores.

| Option | Its own effect | Verdict |
|---|---|---|
| Events on a quorum's local commits, without the proof | Two dead, contended, ordinary fills at p50: 5.62 to 4.47, 10.9 to 9.8, 10.7 to 9.1 | Kept |
| A snapshot uses only idle time for its first 8 MiB of batches | Median `ledger_wait` in the worst 30 ms: 67 ms before, 0.5 after. Single runs, and the host was far busier in the first. Fill p99 was 23 to 101 in contended runs before | Kept. Repeat it alternately, also at peak load |
| No pages during a sweep, up to 256 KiB | `ledger_execution` per fill, five sweeps each: 1.66-3.21 to 1.08-1.35 us; `delivery` +0.2 ms. No effect was visible when contended | Kept, with pages of 32 KiB and the makers first. That form was not timed |
| Client threads write the long pages | Sweeps, contended: 9.7 to 13.0, 16.5 to 11.6, 15.3 to 18.6 | No gain |
| Notices and local commits leave at once, not with the next vote | Ordinary fills 4.27 to 3.99; requests 3.02 / 7.5 to 3.08 / 8.1 | Not kept: up to 11 more packets per batch |
| Only local commits leave at once | Two dead, contended: 5.64 to 4.81, 11.0 to 9.6, 10.1 to 9.3 | Not built. It is worth having while a replica is behind |
| Short pages share the packets of the next replies | Requests 2.97 to 3.12, ordinary fills 3.91 to 4.29 | Worse |
| Private pages every 5 ms | Requests, contended: 6.02 to 6.09, 3.79 to 3.81, 7.62 to 8.01; fills +2.3 | Worse |
| A commit proof every 10 ms instead of 2 | Within the noise | Not kept |
| Events on the first notice. It is unsafe, and bounds any faster completion | Ordinary fills 4.10 to 3.12, beside requests of 2.93 | A bound only |

## Why subscribers slow requests

The wrong guess was the private pages' packets: removing most of them, in two ways, gave requests nothing. Contended runs of 3 s had a request
p50 of 4.4, 5.5 and 4.8 ms without subscribers, 5.0, 6.1 and 6.5 with executions only, and 5.8, 8.3 and 8.8 with trades and depth only.
The seven market subscribers decode a million events a second on the replicas' machine, on threads that are not pinned, so competition for CPUs is the likely
cause. A run with the subscribers on another machine would decide it.

## Tests

| Behaviour | Test |
|---|---|
| No event waits for a proof | `batch_that_a_quorum_has_committed_is_applied_without_a_commit_proof` |
| No event can be reverted | `batch_with_one_local_commit_fewer_than_a_quorum_is_not_applied`, and the agreement check of every seed |
| A revoked key gets no event early. Unanimous batches had let it | `batches_from_a_revocation_on_are_not_applied_before_it_is_final` |
| A snapshot waits for idle time | `batches_just_after_a_checkpoint_leave_its_snapshot_to_idle_time` |

**Next.** Let the speculative engine keep a sweep's private events, and send them when the batch is complete. Only that removes the largest stage.
