# Replicas and clients on separate machines

All runs offered 150,000 requests/s of the reference flow to seven replicas on 8-core virtual machines. Each figure is one
run. Packets pass through tunnels that use the machines' own cores, the idle round trip is 2 to 3 ms, and other tenants
took up to 0.5 cores of a replica's machine. Differences under 30% in p99 between two clusters mean nothing.
`docs/performance.md` has the current figures.

## First runs (c9bab18)

Sixteen 2-core client machines, direct. The union of 11,448,927 requests was verified with a clock error of 50 ms.

| Case | p50 / p99 / p99.9 ms | Longest gap | Floor p50 / p99 |
|---|---|---|---|
| No delay | 11.0 / 16.7 / 20.7 | 2 ms | 4.2 / 13.6 at a 1,000 us send interval, 5.0 / 19.4 at 500 us |
| Silent backup | 13.3 / 21.5 / 48.6 | | |
| Primary killed | 13.2 / 28.4 / 74.2 | 36 ms | |
| 5 ms round trip, 1 ms jitter | 20.8 / 39.7 / 51.7 | | 13.5 / 21.4 |
| 0.1% loss | 13.0 / 32.3 / 57.7 | | 5.9 / 10.9 |
| Three replicas cut off for 5 s | 1.42 transmissions per request, nothing refused | 5,254 ms | |

Replicas used 2.2 to 2.5 cores, and 31,000 to 40,000 packets/s in and 42,000 to 62,000 out. A client used 0.68 cores and
11,000 packets/s.

A rehearsal on 100 client machines (a01696a, 16 relays of 4 cores, not verified) saturated with 1,000 keys: 142,000
requests/s, p50 498 ms, p99 1,383 ms. With 100 keys a replica used 2.7 cores through relays, and 3.3 cores with 69,000
packets/s in and 82,000 out without them.

## Why 1,000 keys saturated

The guess was the primary's signature verification. CPU time per thread showed otherwise: the primary's four client
threads used 1.6 cores, and each backup's consensus thread used 0.9. The backups forwarded 470,000 envelopes in 10 s.

A slow client copies one envelope per 10 ms to the backups, so that they can time the primary. That is 1 in 100 for a busy
client, and most envelopes of a client with 150 requests/s. Each backup verified and forwarded every copy that it had not
seen ordered, on the thread that also votes. So one slow moment made all clients slow, and they stayed slow. The backups
then suspected correct primaries.

The options, as temporary switches in one build with IFMA verification: 1,000 keys on 16 client machines, 16 relays,
200,000 resting orders, 10 s each, not verified.

| Option | p50 ms | p99 ms | Transmissions per request | Forwards | Suspicions of delay or no progress |
|---|---|---|---|---|---|
| None | 339 | 1,322 | 2.03 | 466,000 | 9 |
| A: a backup forwards two envelopes per millisecond, with the clients in turn | 74 | 334 | 1.66 | 38,000 | 0 |
| B: a client with fewer than 8 envelopes since its last copy waits 50 ms | 169 | 915 | 1.63 | 470,000 | 8 |
| A and B | 59 | 211 | 1.41 | 50,000 | 0 |
| A, B and C: the coalescing interval grows with the queueing delay | 40 | 80 | 1.21 | 48,000 | 0 |
| A, B, C and verification batches of 128 | 40 | 92 | 1.20 | 49,000 | 0 |

Chosen: A, B and C. C was not run alone.

- A takes the clients in turn, not the oldest envelope first, so that clients that withhold envelopes on purpose delay a
  censored one by at most one round of the 256 watched clients.
- B first broke the detection of a selective delay: the simulator's test took 1.4 s against its limit of 1 s. After the
  longer wait the client copied its oldest envelope, which the primary was about to order. It now copies a recent one.
- C applies only before an envelope of fewer than 8 requests, so that a busy client's interval stays at most 2 ms.
- The log thread writes the replies only for up to 24 clients, not 24 links, because 16 relay links stand for 1,000
  clients. This was reasoned, not measured.

## Thread pinning on 8 cores

| Load | Default, p50 / p99 ms | `pin_threads` |
|---|---|---|
| 16 keys | 10.3 / 26.2 (60 s) | 9.2 / 19.7 (15 s) |
| 1,000 keys, first cluster | 37.7 / 80.1 (2 million resting orders, primary killed) | 29.5 / 63.3 (200,000) |
| 1,000 keys, second cluster | 40.9 / 81.9 | 46.0 / 133.8 (primary killed) |

No pair has equal conditions, and they disagree. The default stays off on such machines.

## Wrong measurements

- The longest gap of a merged report was 8 ms for a killed primary, while the median client machine saw 48 ms. The machines'
  clocks differ by more than the gap, so the shifted timelines fill each other's holes. The tables use each machine's own
  longest gap.
- One series was lost, and the unanswered requests of another were false, because the run script stopped the replicas
  before the clients had finished.
- One lying replica never became primary during its run. The run was repeated with another replica.

## What remains

- With 1,000 keys the consensus threads are about 70% busy, at some 8 us per envelope, and the primary's machine uses 5.4
  of 8 cores. A profile shows no single cause: execution, hashing of short inputs, allocation and per-client maps.
- Preloading 2 million orders through 1,000 keys at once moved the view ahead by 2 to 3, and left up to two correct
  replicas skipped as primaries for a cycle. The reasons were not recorded. Overload should not do that.
- Replicas that start together often find replica 0 unreachable in view 0, and skip it for one cycle.
- Backups replaced a correct primary for delay in two of nine runs of about a minute, and in three shorter ones: with a
  replica cut off later, with 100 direct clients, and after all relays restarted. With 1,000 direct clients they did so
  several times in 10 s.
- The 2 ms limits on coalescing and on the batch interval were not varied. They are the likely reason why p50 is twice the
  floor's, but no request was traced.
