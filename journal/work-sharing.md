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

## Details that each came from a failing case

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

## Memory at full quotas

`kestrel-lab bench-memory` measures it, and `docs/deployment.md` has the figures. The manual's 4 GiB were wrong by a factor of six.
Lower default quotas would fit a smaller machine, but a million resting orders and 100,000 sessions per firm are what a large firm
needs, and memory is cheap. The peak is in a state transfer, where the executor keeps its engine until the fetched snapshot has
proven valid. Dropping the engine first would save a quarter of the peak, and leave a replica without state after a bad snapshot.
