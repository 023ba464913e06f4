# Event streams

## Problem

A fill must reach its owner within twice a request's latency, no single replica may be trusted, and the streams must not slow
the requests. All replicas of a test cluster share one disk, mounted with `discard`, on which a file removal takes the
log's sync from a p99 of 2.3 ms to 30 ms (`log-writes.md`).

## Storage

The first version wrote each block of 1 MiB to a new file through the page cache, and synced it. It removed the oldest file
when the budget was full, and replaced the manifest by a rename, which frees the old one's disk blocks too. A checkpoint closed
up to 30 blocks, so the ledger waited for 30 creations and syncs.

| Option | Verdict |
|---|---|
| Pace the removals | Not built. `log-writes.md` found that pacing does not hide a removal |
| Rename an evicted file and overwrite it | Not built. Compressed blocks differ in size, so every file would grow to the largest, and each still needs its own sync |
| One ring buffer | Not built. Eviction takes the oldest block of the *largest* partition, so that no firm can evict a rival's events. That is not the order of writing |
| **One file of 16 KiB extents with a free list** | Chosen. No removal, direct writes, and two syncs per checkpoint: the blocks, then one of two manifests |

Blocks went from 1 MiB to 256 KiB, so that a write is about the slice size that `log-writes.md` found harmless, and a checkpoint has
a quarter as much to compress. zstd stays at level 1, its fastest regular one; no other level was timed.

An evicted block's extents are reused only after a manifest without them is durable. Otherwise a restart would offer a first
cursor whose block has been overwritten. The first test of that passed through no eviction at all, because a stopping service
drops the events that it has not recorded yet; its assertion on the first cursor showed that.

## Measurements

Three alternating runs of 7 s at 150,000 requests/s, on a quiet 32-core AMD EPYC virtual machine, with `stream_bytes_max` at 4 MiB.
The figures are milliseconds, p50 / p99. The 19 subscribers were 16 for executions, one each for trades and depth, and the fill probe.

| Version | Requests, no subscriber | Requests, 19 subscribers | Fills, 19 subscribers |
|---|---|---|---|
| A file per block | 5.46 / 35.4; 2.15 / 4.54; 3.27 / 7.26 | 9.64 / 21.3; 4.10 / 8.67; 6.50 / 13.6 | 22.2 / 45.2; 9.46 / 17.3; 15.4 / 27.3 |
| Extents | 2.36 / 4.96; 2.30 / 5.14; 2.67 / 5.90 | 4.56 / 9.79; 3.99 / 8.30; 6.56 / 13.7 | 10.6 / 19.5; 9.12 / 15.7; 15.8 / 26.4 |

**These runs show no gain from the extents.** The slow ones are those in which the host withheld the most CPU, and the two quietest agree.
They are too short to be sure of a checkpoint or of many evictions, so the design still rests on the figures of `log-writes.md`.

The guess was that subscribers cost little, because the stream threads use 8% of a core. But 19 of them nearly doubled the requests'
latency. Three causes are possible, and were not separated: each `kestrel watch` is a further link of a client that trades, a replica with more
than 24 links no longer replies from its log thread, and the subscribers' processes compete for the same cores.

## What the subscribers cost

With the subscribers inside the load's own threads, 16 for executions and seven each for trades and depth, the released
design sent 55,000 to 69,000 pages and 200 MB a second at 150,000 requests/s. All seven replicas sent everything, as often as a
batch became final, and each page crossed two threads: ledger to service, and service to a client thread. Separate `kestrel watch`
processes add to that, as the code shows: a page went to every link of its client, also the one that trades, and the extra links took the
replica past the count at which its log thread writes the replies itself.

| Change | Reason |
|---|---|
| A page goes only to the link that asked | A trading link no longer carries a watcher's depth feed |
| `f + 1` replicas send, and the others join on a hedge | One correct replica among them reveals every event, so silence cannot hide one |
| One of them sends events, the others digests | Bytes fall from seven copies to one |
| Segments of 256 events per batch | Digests need boundaries that all replicas share, while pages end wherever a replica's timer or block does |
| The ledger thread records, and sends private events itself | One hand-off and one encoding less; subscriptions without an event are not visited |
| Public topics every 5 ms, encoded and hashed once | Their pages no longer follow the batch rate |
| One renewal a second, whose answer is the heartbeat | An idle subscription had 14 requests and up to 84 pages a second, and has 3 and 3 |

Three runs of 8 s each (two for the released design and for the last row; the third of each ended when a depth subscriber fell 12 MiB behind during a
stall of the host). The host's load average was 32 to 48 on 32 cores. CPU is that which the subscribers add, per replica, in percent of
a core. The changes of the table above were measured together only.

| Design | Pages/s | MB/s | Ledger | Service | Client threads | Their wake-ups/s |
|---|---|---|---|---|---|---|
| Released streams | 56,000-69,000 | 198-211 | 0 to 1 | 11 to 12 | 16 to 19 | +1,800 to 2,000 |
| New; the client thread is woken | 20,000-22,000 | 36-40 | 4 to 5 | 3 to 4 | 9 to 12 | +1,500 to 1,700 |
| New; the sender writes to the link if it gets the lock | 20,000-22,000 | 38-42 | 7 | 5 | 2 | +60 to 320 |
| New; pages wait for the next replies | 19,000-21,000 | 42 | 2 | 2 to 3 | 2 to 6 | +150 to 310 |

With 1,000 keys on direct links at 20,000 requests/s, one run of 6 s each, the pages fell from 86,000 to 9,900 a second and the
subscribers' requests from 25,000 to 10,000. Renewals account for 3,000 of those; the rest are probably the starts and the first hedges on a host at a load average of 60.

A profile shows no stream function above 0.3% of a replica's samples. What remains is the system calls and wake-ups of the sends.

**Latency was not resolved.** Request p99 without any subscriber ranged from 12 to 350 ms on that host. A maker's fill arrived, at the
median, 1.8 and 3.8 ms after the median replica's finality with the released streams, 2.5 to 3.7 ms with the new ones, and 2.4 to 4.1 ms
with direct writes. Waiting for the next replies gave 3.9 and 7.9 ms. The new design waits for the slowest of three replicas and not for the
third fastest of seven, and the third and the sixth replica's finality were 1.3 ms apart at best. Four or seven senders for
executions were tried at load averages of up to 90, which showed nothing. That is the first thing to try again on a quiet host.

The hedge timeout was first meant to follow the measured delay of agreement. On paper a replica that is always slow then trains the
subscriber to wait for it, and a fixed timeout makes every subscriber of an overloaded cluster call in all replicas. Doubling at each hedge
and halving every 4 s has neither fault.

## Lost events

A replica that fetched a checkpoint never had the events before it, so replacing every disk in turn lost all earlier fills.

| Option | Verdict |
|---|---|
| Execute the backfilled archive again | Not built. It needs a third engine with the whole book, and fails once the archive is pruned |
| Fetch over the consensus links | Not built. Blocks of 256 KiB would queue before votes |
| **Fetch over a link of its own, with `f + 1` agreement** | Chosen |

The fetch runs from the newest event backwards, so it needs no stored state to know where a full file ends. Peers are asked in the order
of the time that they have used. Short answers are joined before they are stored, because a peer that sent one event at a time
would otherwise take an extent for each. Seven disks with 12 MB of the released version's events were replaced in turn, each in 4.3 to
5.8 s on the busy host, and 261,187 events then read back as the released version had printed them. Each replica was active after less
than 1 s, so being active is not the signal for the next replacement.

The first process test of this passed before the fix: peers serve recent batches from memory, and the new replica executed them all. The
test now restarts the peers, and asserts that there was a gap.

Evicting from the largest of 30 partitions let six rivals push a firm with one busy partition down to a thirtieth of the file. Eviction is now
by firm. A checkpoint also closed a block for a single event, which took a 16 KiB extent, so whoever caused checkpoints shortened a
quiet firm's retention. Such a block is now written again with the next checkpoint's events.

## Where a fill's time goes

Temporary probes timed each taker's completion, each ledger task and each fill, at the reference load with all subscribers. Other work kept the host's load
average at 40 to 80, so **T17 is not shown to be met**. This is the quietest run, with the first four changes below, in milliseconds at p50 / p90:

| Part | 50,790 ordinary fills | 23,288 fills of sweeps |
|---|---|---|
| The taker's request | 5.0 / 15.4 | 6.7 / 17.7 |
| From its completion until the median ledger starts the batch | 1.1 / 94 | 1.2 / 4.1 |
| That ledger's task, with its writes | 0.6 / 3.7 | 6.4 / 26 |
| From there to the subscriber | 0.0 / 1.4 | -1.0 / 0.5 |
| The fill | 7.3 / 56 | 12.6 / 41 |

A third of the fills belong to about ten sweeps, so on a quiet host the fills' p99 is that of the slowest sweep, which executes twice in series. On this host the tail
was a ledger that had fallen behind: it was in a task for 40% of the time at best, and for all of it while it competed for its CPUs. A quarter to two fifths of the fills
waited for a commit proof, because no unanimous notice came first.

| Change | Its own effect |
|---|---|
| Snapshots in steps (`checkpoints.md`) | The pause fell from 61 to 80 ms to 3 ms |
| A private stream of up to 16,384 events/s has five sources, not three | It follows the third fastest ledger, not the slowest, for two thirds more private pages. Not timed alone |
| The ledger has the short time slice | Not timed alone |
| Inline encoders for executions, trades and audiences | Not timed alone. The derived encoding of the audience had been 0.8% of the ledger's samples |
| A ledger with queued tasks sends private pages every 5 ms, not per batch | Not timed alone. The writes had been a seventh of the ledger's samples |

The p99 of requests and of fills was 266 and 480 ms, and 202 and 1,608 ms, before; 76 and 1,616, 100 and 2,060, and 23 and 609 with the first four changes; and 703 and 764 with all
of them and the cheaper images. Those runs measure the host more than the changes.

**Next.** A sweep's fills could skip the second execution if the speculative engine kept its events until they are final. That would put their encoding on the
path of the request, and was not built.
