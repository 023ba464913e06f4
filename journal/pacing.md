# When a batch closes, when the log syncs, and how much work the commit path gets

## Problem

At 0cd7bdb a batch closed on a quorum's votes, and a vote left after the sync. Across machines that left the network idle:
400 batches per second, and 230 with 1,000 keys. The commit path cost two syncs in a row, so the slowest of seven machines
set every request's latency. The policy existed twice, in the server and in the simulator.

## Conditions

Times are p50 / p99 in microseconds at 150,000 requests/s, unless a table says otherwise. "One machine" is a 32-core virtual
machine without AVX-512, 3 s runs against 200,000 resting orders. "Across machines" is 7 x 8 cores, 16 client machines and 16
relays, with a round trip of 2.7 ms. These runs compare options: they are short, mostly single, and not verified. Commit
426bb51 has the switches (`K_*` in the environment), and its successor removes them.

## The commit path

Votes now leave before the sync (`votes-before-the-sync.md`), so a certificate can share a sync with its batch or with the
next one. The question was how eagerly to make certificates while the fast path works.

| Option, one machine, 16 keys | Latency |
|---|---|
| 0cd7bdb | 2,139 / 3,941 |
| Always eager: wait for the certificate, then one sync covers both | 2,983 / 4,711 |
| Always eager, without that wait | 3,485 / 5,843 |
| Lazy while the fast path is expected: every fourth quorum is verified, at the start of a sync | 2,397 / 5,227 |
| Lazy, against verifying each quorum at once (another machine) | 2,795 / 5,611 against 3,499 / 6,659 |
| Each replica decides by itself whether a peer lags | 3,567 / 6,371 |
| The primary decides, and its proposals carry the decision; one backup dead | 2,965 / 4,807 |

Local decisions flapped: a replica that waits for a certificate looks slow to the others, which then wait too. So the primary
decides (`node/fast_path.rs`). Lazy verification is used only while a sync and a round trip together take under 2 ms. On a
network the node has time to spare, and the two paths race.

A client's report that it lacks the fast path first held for the whole view. One run in about twenty then stayed on the
commit path from its preload on (3,061 / 5,175), because one replica had executed a burst late. The first report of a view now
expires after 250 ms.

## When a batch closes

| Option, one machine | p50 |
|---|---|
| On the `Stored` notices of 2, 4 and 6 replicas | 2,769, 2,415, 2,335 |
| On 5 (chosen), 6 and 7, three runs each | 2,369, 2,405, 2,373 (medians; no difference) |
| On a timer: 100% and 70% of a sync | 2,707, 3,269 |

The wrong guess was that shorter intervals must help, as they do in the floor. Seven replicas share one disk here, and the
kernel merges flushes that wait together. A test of seven writers without Kestrel gave 370, 492 and 535 us for the first, the
median and the last sync when they start together, and 392, 720 and 833 us when they start 60 us apart. A timer also makes the
slowest replica wait for two syncs.

Across machines the 2 ms limit closes most batches. Limits of 1 ms and less were worse, because each batch costs every replica
about 35 packets, and a test machine pays about 25 us of CPU for each.

## Across machines, by step

| Step | 16 keys, ms | 1,000 keys through relays, ms |
|---|---|---|
| 0cd7bdb | 18.3 / 35.6 | 45 / 96 to 104 |
| One node, no per-envelope work under its lock, one vote per link and batch | 9.9 / 16.2 | 45 to 48 / 90 to 127 |
| Eight signatures at a time (`signature-verification.md`) | | 22.6 / 45 |
| Relays write every 2 ms at most, and a certificate shares the next batch's sync | | 19.3 / 35.1 |
| Floor on those machines | 5.8 / 15.5 | |

No gain across machines: pinned threads (20.4 / 39.2), seven client threads, always leaving the node to the peers thread, the
`reno` congestion control, delayed acknowledgements, and the default time slice. Without the longer coalescing of small
envelopes the primary fell behind. At 15,000 requests/s, 1,000 keys took 19 / 32 ms, so the remaining latency is not load.

## Rejected without a build

| Option | Reason |
|---|---|
| Clients send in phase with the batches | It would remove half of the batch wait, but needs a clock model per client, and makes all envelopes arrive at once |
| No local commits while the fast path is expected | Finality, and so checkpoints, need them |

# Second round: pacing by completions

The rules above (lazy and eager modes, `FastPathMonitor`, the clients' reports, timers that follow the latency) are gone. One client's
report could change everyone's pacing for a view, and the timers fed back: a longer latency made larger bursts, which made a longer latency.
The commit "Verify quorums outside the node's lock, and signal congestion" has every option below as a `K_*` switch.

Times are p50 / p99 in ms, from single unverified runs of 4 to 6 s against 200,000 orders. "Across machines" is 7 x 8 cores, 16 relays
and 16 client machines, whose hosts withheld 0.3 to 1.0 cores of each replica. Differences under 2 ms at p50 are noise there.

## Which record starts a sync

| Option | 1,000 keys across machines | 16 keys across machines | One machine, healthy | Two dead |
|---|---|---|---|---|
| Floor | 12.9 / 22.6 (others up to 39 / 103); with a quorum only, 10.1 / 19.8 | 18.4 / 41 | | |
| 30394c2 | 31.6 / 64, 27.9 / 68 | | | |
| Both batch and certificate, inline proposals | 42.5 / 143 | | | |
| The same by reference | 28.0 / 111 | 15.7 / 25.6 | | 3.2-3.4 / 5.4-6.3 |
| Only the certificate | 23.5 / 60 | 12.5 / 23.4 | 3.9 / 5.9 | 3.5 / 5.8 |
| The same with batches every 3 ms instead of 2 | 19.3 / 54 | 16.4 / 31 | | |
| Only the batch | | | 2.3 / 3.8 | |

No one rule won in both deployments. Two syncs per batch mean two rounds of packets to every relay, and packets are what the machines lack.
On one disk the fast path is a millisecond shorter. So `node/pacing.rs` chooses by the measured round trip, which no client influences.
That falls short of "one rule".

## Other options across machines, 1,000 keys

| Option | Result |
|---|---|
| Proposals inline, against by reference | 22.3 / 50, 22.6 / 57, 30.6 / 70 against 23.5 / 60, 22.4-29.3 / 54-78 |
| The relay writes to the primary before the copies | 24.7 / 60 |
| `reno` and delayed acknowledgements | 22.1 / 57 and 20.2 / 43 against 22.3 / 55; dropped |
| No watch copies | 23.4 / 67 |
| Logs in tmpfs, as a bound for any better way to sync | 23.2 / 101 and 20.3 / 51 |
| Replies held until the local commit | No gain |
| An uncontended primary skips the fair queue | `proposal_send` falls by 0.2 ms; kept |
| `mimalloc` | 23-44 / 130-240 against 21.2 / 39; rejected |

The profiles are flat. Apart from signatures, an envelope costs cache misses in a dozen tables. A wake-up costs 0.3 to 0.5 ms on these
machines, and a request meets about ten.

## 1,000 keys on one machine, without IFMA

The floor is 1.75 / 5.3. The case is bound by CPU: the generator takes 6.5 cores, the relays 3, and everything about 23.

| Option | Result |
|---|---|
| Spacing by sends in flight alone | 37 / 70. The primary cannot verify 150,000 signatures/s without IFMA |
| With the primary's congestion notice | 29 / 113-137 |
| And `ledger` on the log's CPU | 18-20 |
| And relays kept off the replicas' CPUs (chosen) | 10.8 / 29, 11.6 / 55 |
| That, with no replies from the log thread | 22 |
| That, always through the fair queue | 12.8 |

100 direct keys went from 6.3 / 16.3 to 4.9 / 10.6. With 16 keys: the executor on both of the replica's CPUs 2.3-2.4 / 3.8-4.2 (chosen), on the first
only 2.5-2.8, woken before the votes are sent 2.7, and `ledger` on the log's CPU 2.7 / 4.9. So `ledger` moves only above 70,000 envelopes/s.

## Batches under a general backlog

At most two batches of 64 KiB were outstanding at the primary's executor. Across machines one round of closing, waking and executing took 2.7 ms, of
which execution was half, and that capped the log at about 24 MB/s. Smaller envelopes made it worse than before. A batch now grows to 256 KiB while more than
`f` firms have a backlog, so that the liars alone cannot lengthen the others' batches.

| 1,000 keys across machines | 30394c2 | 64 KiB | Up to 256 KiB, with the cheaper envelopes of `execution-pipeline.md` |
|---|---|---|---|
| 450,000/s | 39 / 91 | 54 / 218 | 30 / 57 |
| 600,000/s | | 465 / 1,309 | 33 / 60 |
