# The gap when a primary fails, and other failures under load (T2, T4 to T7, T10)

## Steps of the gap

Reference load on one 32-core machine, from temporary log lines. Milliseconds since the fault, as the median over the replicas; one run each, and ten rotations.

| Step | Killed, before | Killed, now | Paused, before | Paused, now | Rotation |
|---|---|---|---|---|---|
| The backups time the view out | 49.1 (26.1 in another run) | 1.5 | 82.6 | 41.1 | |
| Timeout certificate | 49.4 | 1.8 | 83.0 | 41.5 | 0.5 |
| The clients follow the view and resend | 50.0 | 2.1 | 83.8 | 42.0 | 0.9 |
| Reports, after a sync | 50.5 | 2.5 | 84.1 | 42.4 | 1.1 |
| New view | 50.8 | 2.9 | 84.4 | 42.8 | 1.5 |
| Confirm votes, after a sync | 51.8 | 3.5 | 85.3 | 43.6 | 2.3 |
| Active, first proposal | 52.0 | 3.8 | 86.0 | 43.8 | 2.5 |
| First completion | 62.3 | 5.8 | 96.6 | 51.9 | 4.3 |

The view change takes 2.5 ms. Detection took the rest, and its backlog made the first batch 200 KiB, which took 10 ms more.

## A killed primary

Linux unmaps an ending process's memory before it closes its sockets. A child that shares the address space now does that work afterwards (`exit_helper.rs`).
It gains nothing if the child is killed too, as by the out-of-memory killer, and a machine that loses power is a silent primary.

## A silent primary

Correct primaries must survive stalls of 40 ms, which leaves 41 ms as the shortest timeout. It applies only while a client waits, and counts no stall of the backup itself.
It is at least 32 round trips, and twice the longest silence of the last five to ten minutes, so networks and busy hosts keep the former 80 ms.

The price: on a fast network, the first stall of 41 to 80 ms after five punctual minutes replaces a correct primary. A second failure within those minutes takes 80 ms again.
Test: `failure_detection::silent_primary_is_replaced_within_45_ms_unless_primaries_have_stalled_before`.

Limiting a view's first batch to 32 KiB shortened the gap from 46.9 to 41.5 ms, but the slowest request took 55.7 ms either way. It was not kept.

## Rotation

Four variants took turns in one run with a term of 300 ms, about ten rotations each. None gains, so none was kept.

| Variant | First completion | Slowest request in the 200 ms around it |
|---|---|---|
| As built | 4.3 | 6.4 |
| First batch of at most 32 KiB | 4.4 | 6.0 |
| The view's first certificate shares the first batch's sync | 4.6 | 6.3 |
| Both | 4.4 | 6.8 |

A rotation adds 2.5 ms once in 8 s, so by calculation it delays about 0.05% of the requests. Removing its two syncs would change rules V2 and V4.

## A retry storm (T7)

Memory is flat during the outage, and grows while the backlog drains: 40 MiB in the engines' huge pages, probably the cached results, and 45 MiB of heap. One run each, on a loaded machine:

| The client's window after the outage | Growth |
|---|---|
| 1 MiB | 12% (16% in another run) |
| **128 KiB, growing as usual** | 9% (12.2% in the verified run below) |
| 64 KiB, growing at an eighth of the rate | 10% |

Test: `retries::backlog_of_an_outage_is_sent_within_an_eighth_of_the_window`.

## A rejoin (T10)

The view change that the case counts is the early rotation that rule R3 requires. No traced rejoin ended a view by suspicion, but during one the answers stopped for 53 ms
for an unknown reason, and the 41 ms timeout expired at too few backups to end the view.
The figures are the 99th percentile of each millisecond's slowest request, from successive rejoins in one run, so the later ones also bear the earlier ones' backfill.

| Variant | ms |
|---|---|
| No rejoin | 4.6 |
| As built | 11.2 |
| The old directory is renamed instead of deleted | 10.8 |
| Also, the new one is on tmpfs | 17.2 |

So the shared disk is probably not the cause. The peaks follow the state transfer, when the peers send answers of 2 MiB over the links that carry their votes.
A second run tried prototypes at the peers, one rejoin each. None explains the whole excess, so none was kept. A separate link for bulk transfers is untried.

| Variant | ms |
|---|---|
| No rejoin | 6.1 |
| As built | 11.4 |
| The primary serves nothing | 10.2 |
| No backfill of the archive or the events, from an early, small checkpoint | 10.0 |
| Both, from that checkpoint | 10.3 |
| No backfill, and answers of 256 KiB | 8.9 |

## Verified runs

`kestrel-lab targets`, before the mempool left the node's lock. One run each unless two figures are given, and no alternation with an older build. T5 and T6 ran on a loaded machine,
and the others on a host that made the virtual CPUs wait 0.25 to 0.9 s per second.

| Target | Figures | Verdict |
|---|---|---|
| T2, p50 / p99 over 8 s | Healthy 2.8 / 7.3. One and two backups: dead 3.0 / 5.0 and 3.0 / 5.0, paused 3.0 / 4.8 and 3.0 / 5.2, slow 3.2 / 7.1 and 3.4 / 7.2, lying 3.4 / 7.8 and 4.2 / 11.2 | Against the usual healthy p99 of 4.2, slow and lying backups miss. Not traced, and no whole cycle |
| T4, gap | Killed 5.8 and 8.8, equivocating 7.4, paused 46.6 and 46.8, cut off 49.7 and 51.7 | Met, except one run with a cut-off primary |
| T5, ms until replaced | Client, session, cancels: censored 442, 429, 419, delayed 311, 360, 348. Slow 398, stalling 426 | Met |
| T6 | 2.8 KiB and one reverted batch, at 150,000 and 1,000,000 requests/s | Met |
| T7 | 1.2 transmissions, full rate after 100 ms, memory +12.2% | Memory missed |
| T10 | Votes after 1.0 s, p99 19.6 | p99 missed |
| T16 | No view change in 25 s with 1,000 keys | Ten minutes not run |
