# The node works per batch

## Problem

Each vote and each finished sync needs the node's lock. With 1,000 keys it was held for almost a third of the time: for queueing, quotas, indexes,
watches, the batch's hash, three or four signatures per batch, freeing old batches, logging and the timer's system call.

## Design

A `Mempool` has all state per envelope, and its own lock. The node sends it tasks and receives reports, and has its statements signed by the calling thread.
A thread for the mempool was rejected without a build: it adds two wake-ups to each batch (`threads.md`).

The table of ordered digests became a ring with hash chains, and a client's highest range of nonces moved into its table entry. The two insertions had been
9% of the peers thread's samples. Their gains were not measured alone.

The simulator delays the tasks, and that found a defect: a certificate's sync could start while the batch was being signed, and the batch then waited
for a second sync. `backup_that_ignores_its_clients_adds_at_most_one_hop_and_one_sync` failed. No sync starts during that signature now.

## Measurements

One machine, 32 cores without IFMA, 150,000 requests/s, three alternating unverified runs of 4 s. The host withheld so much CPU time that the floor's p50 was 20 ms, so
the latencies say nothing about the targets. The lock's times include that waiting.

| Per replica | Before | After |
|---|---|---|
| 16 keys: the lock's share of the time; mean hold | 11-13%; 46-66 us | 5-6%; 17-28 us |
| 1,000 keys | 27-31%; 167-355 us | 4%; 23-34 us |
| 1,000 keys: CPU time of `peers`, `log` and `clients-N` per envelope | 12-15 us, at 2-3 requests each | 18-22 us, at 5-6 requests each |
| 1,000 keys: p50; both were overloaded | 152, 905, 1,016 ms | 1,631, 1,905, 2,437 ms |

**The last row is unexplained.** The backlog moved from the primary's sockets to its queue and to the clients, while the executors were mostly idle. The guess is a
convoy: client threads on oversubscribed CPUs block on the mempool's lock, where they used to try the node's lock and leave. Repeat it on a quiet host.

## Prototypes for T1, T8 and T11

The same series ran these. Its spread (p50 12 to 49 ms for one binary) exceeds any effect, so none was adopted or rejected.

| Option, 16 keys | Cores of all seven `peers` threads | The same per batch and replica, ms |
|---|---|---|
| None | 1.8, 2.3, 2.3 | 0.99, 0.86, 0.89 |
| Every fourth quorum of votes is verified | 1.8, 2.0, 1.8 | 0.82, 0.70, 0.83 |
| Peers get a local commit for every fourth batch | 2.0, 2.1, 2.0 | 0.84, 0.87, 0.86 |
| The log thread is not woken early | 2.1, 2.4, 1.6 | 0.87, 0.87, 1.10 |

Bursts never drained on that host: unchanged, with pipelined execution, with five batches at the executor, or with batches of 256 KiB.

## Still under the node's lock

The signatures of view changes, checkpoints, receipts and fetched proofs; those of envelopes with invalid MACs; the key exchange of a new client; and two passes over
a batch's replies in `store_results`.

## A convoy on the mempool's lock

On a starved host, client threads that waited for the lock stopped reading. A thread now leaves its envelopes to the holder, up to 1,024 of them. At 350,000 requests/s from
1,000 keys on such a host, p50 / p99 in ms were 613 / 1,849 and 764 / 2,271 with the wait, 262 / 619 and 267 / 558 without it, and 416 / 878 before the mempool.
