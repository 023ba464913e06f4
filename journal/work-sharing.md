# Sharing execution by work

## Problem

The primary's queue shares bytes, but a request of 20 bytes can examine 1,024 orders or fill a million. Under the floods of
mass cancels, `fok` orders, sweeps and queries, the other clients' p99 was 17 to 120 times the healthy one, up to about 800 ms.

## Options

| Option | Verdict |
|---|---|
| The primary measures time per client, and orders accordingly | It learns the cost only after a batch of 64 KiB, which can hold 3,000 mass cancels. A lying primary would favour its own client, and backups would blame a correct one for the delay. Not built |
| Split a sweep over batches | Changes results: other orders would trade in between. Not built |
| Refuse by an estimate before execution | An estimate of a sweep is as costly as the sweep. Only a bounded classification is built |
| Count units during execution, and charge them as a debt in batch time | Built. It is replicated state, so every replica throttles alike, and the checker has its own copy of the rules |

## Details

- A debt must not throttle ordinary requests, or a firm in debt could not cancel. So a request is classified first, in the
  time of an ordinary one, and only while its firm is in debt. Without a debt the cost is one comparison.
- A throttled request consumes no number and is not cached. It still costs a round of ordering, so the client halves the
  session's window, and the primary pauses the client. A forward overrides the pause, so no backup needs to know of it.
- A sweep of a million orders leaves a debt of 50 s. A request that waits that long would block the cancels behind it, so it
  is refused after 250 ms.
- A lone client is not charged, so that a bulk job on an idle cluster runs at full speed.
- The cheapest share is no work: a mass cancel that the counts of its session and firm rule out examines nothing, and a `fok`
  check reads level totals wherever its firm has no order.

**A test that was wrong:** one engine test sent 1,025 approvals without advancing batch time, and was throttled at the 257th. A
firm can sustain 31,000 administrative operations a second, and the client library retries by itself, so the rule stayed and the
fixture now retries as the library does.

## A flood of cheap requests

The counts made the mass cancels of `flood-mass-cancels` cheap, and `flood-sweeps` is mostly ordinary orders. **Wrong guess:**
that the fair queue handles those. It keeps the others' rate, but the flood takes all remaining capacity. The primary closes a
batch whenever its own executor is free, so each replica that is a little slower builds a queue, and everyone waits in it.

| Option | Verdict |
|---|---|
| Rely on `log_bytes_per_second` | Enough with the quotas of `cluster assemble`, but development and upgraded clusters have none to speak of |
| A fixed rate per client while others are active | Caps a busy key that the cluster could serve without a backlog |
| Limit every client that has a backlog | Under a common overload, one idle client would cut the whole cluster to that rate |
| Start after 200 ms of backlog | Each rotation starts again, so 2.5% of the time stays saturated, which is the p99 |
| One client with a backlog gets the others' rate plus 8 MiB/s, after a burst of 1 MiB | Built |

In the simulator, with executors of 40 MB/s and a flood of 60 MB/s, the latency of another client's 300 requests:

| | Flood ordered | p50 | p98 | Highest |
|---|---|---|---|---|
| No flood | | 1.0 ms | 1.1 ms | 1.1 ms |
| Without the limit | 40 MB/s | over 10 ms | over 10 ms | over 10 ms |
| With it | 8 to 10 MiB/s | 1.0 ms | 2.3 ms | 5.0 ms |

The cost: a key that sends over 8 MiB/s more than all others together, and once falls 1 MiB behind, stays behind until its load
drops. Two keys that flood together are not limited by this rule, only by their firms' quotas.

In the engine alone, with one request in 16 from the flood, the median batch took 714 to 762 ns per request under the four
costly floods and 589 without, in single runs at a load average over 100.

On real processes, at a load average of 40 to 130 on 32 cores, the healthy p99 itself varied from 36 to 350 ms. In a quieter
minute, at about 30, single runs of 9 s at the reference load gave:

| Flood | None, before and after | Mass cancels | `fok` | Queries | Sweeps |
|---|---|---|---|---|---|
| The others' p99 | 11.7 and 21.2 ms | 7.5 ms | 5.1 ms | 15.3 ms | 72 ms |

The flood of mass cancels completed 1,600,000/s there, so the limit on backlogs hardly applied to it. **Sweeps miss the limit.**
The likely cause is that a development cluster has no `fills_per_order`, so one sweep fills 500,000 orders at once. Their debt allows
one in 25 s, which should be under 1% of a longer run, but no longer run was made on a quiet machine.

## Memory at full quotas

`kestrel-lab bench-memory` measures it, and `docs/deployment.md` has the figures. The manual's 4 GiB were wrong by a factor of six.
Lower default quotas would fit a smaller machine, but a million resting orders and 100,000 sessions per firm are what a large firm
needs, and memory is cheap. The peak is in a state transfer, where the executor keeps its engine until the fetched snapshot has
proven valid. Dropping the engine first would save a quarter of the peak, and leave a replica without state after a bad snapshot.
