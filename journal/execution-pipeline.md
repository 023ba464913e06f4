# Execution on two threads, and the cost of small envelopes

All figures are from a 32-core AMD EPYC virtual machine at a load average of 20 to 80. It has no hardware counters, so
instructions and misses were not counted. Variants of one row ran at the same time, and differences under 15% are noise.

## Problem

T3: on separate machines the executor falls behind at about 1,330,000 requests/s, with half of the cores idle. In a profile of seven
overloaded replicas, the executor and the ledger each had 17% of the samples and the archive 6%. So both engines must get 1.5 times as fast,
and the archive need not.

## Options

| Option | Verdict |
|---|---|
| Session rules first, then the book | Not built. Admission depends on earlier results and their work, so the first stage would wait for the second |
| Books by symbol | Not built. A cancel names no symbol, quotas and order slots couple all symbols, and one symbol can have 60% |
| The final engine applies the first one's effects | Not built. It would still load every record, which is the largest cost |
| **The book first, and the session rules behind it** | Built, behind `pipeline_execution` |

The book assumes that every request is admitted. The second thread runs the unchanged engine over a state machine that only returns the
book's results, so no rule exists twice. The session rules can only omit operations, so equal counts prove equal executions. Otherwise the
batch is rolled back. The final engine cannot roll back, and uses two threads only for batches that the speculative one has confirmed.

The book does not know who is throttled. So that a refused sweep cannot be repeated for free, it gives up before a stalling operation and after
16,384 units of costly work, and each rollback is followed by 4 to 128 serial batches. **A steady stream of retries therefore disables the pipeline.**

## Result

CPU samples per 100 of the benchmark's own generator, reference flow with acknowledgements, batches of 4,096:

| Part | Serial | Book thread | Session thread |
|---|---|---|---|
| The book's prefetch passes | 38 | 42 | |
| Operations, and their classification | 48 | 49 | |
| Decoding | 10 | 12 | 7 |
| Session rules and reply caches | 31 | | 35 |
| Copies and hashes (estimated; the generator shares these functions) | 10 | 3 | 9 |
| Sum | 137 | 106 | 51 |
| Polling and sleeping | | 9 | 14 |

`kestrel-lab bench-engine --acknowledgements --batch-requests 8192`, the median batch of each run, in ns per request:

| Case | Serial | `--pipeline` |
|---|---|---|
| `reference` | 380, 395, 396, 421, 434 | 330, 410, 419, 451, 565 |
| `hot-symbol` | 334, 342, 426, 442, 528 | 307, 312, 347, 372, 458 |
| `reference`, ledger | 363, 426, 611, 617 | 464, 480, 487, 541 |

**The limiting thread has 23% less work, and this host shows no gain in elapsed time.** It had few idle cores, so the second thread often waited for one.
Even with idle cores the bound is 1.3 times the serial rate, which is short of 1.5. It has not been run on separate machines.

**Wrong guesses.** The session rules were taken for a third of the time; the second decoding and the classification gave part of it back. Classifying a
replace walked the ladder, a miss that cost 11% of the book's thread until it checked the best price first. The first threshold, 64 KiB of requests, was
never reached in a cluster, because the primary closes a batch at 64 KiB in all. At 48 KiB, an overloaded cluster's executors had 13.3% of the samples and their
session threads 4.2%. Such batches have about 2,000 requests, so the fixed costs weigh more than in the table.

**Next.** Half of the samples in the prefetch passes follow a prefetch instruction, which suggests nested page walks and not memory latency. Fewer distinct
pages per request would cut them: a session's list of orders alone costs two per cancel. The book's thread also waits while the other hashes the replies.

## Small envelopes

`--acknowledgements --batch-requests 300 --sleep-us 1500`, four runs, in ns per request:

| Keys | Before | After |
|---|---|---|
| 16 | 896, 996, 1,016, 1,096 | 636, 890, 946, 986 |
| 1,000 | 1,700, 1,916, 1,960, 2,136 | 1,236, 1,243, 1,293, 1,346 |

The changes were timed only together. Their own effects are from one profile each with 1,000 keys, in percent of all samples, whose total fell as well:

| Change | Function | Before | After |
|---|---|---|---|
| The client's record is prefetched | `execute_request` | 8.4 | 3.7 |
| The client's account is prefetched | `execute_operation` | 7.4 | 5.4 |
| Clients in a hash map, bodies prefetched, and `Acknowledge` decoded inline | `execute_batch` | 7.4 | 5.0 |
| One allocation for all replies | `malloc` and `free`, with the generator's | 16.7 | 12.8 |
| A reply is hashed without a `Hasher` | `update` | 1.6 | Not among the largest 20 |

One BLAKE3 compression per reply remains, about an eighth of the time. Hashing 16 replies at once needs code that `blake3` does not export.

| Property | Test |
|---|---|
| Equal results, events and snapshots | `book::pipeline` |
| Inline acknowledgements | `acknowledgements_decode_and_encode_as_in_the_codec` |

## On separate machines

Seven 8-core replicas, 16 keys, 200,000 orders, single unverified runs of 6 s; p50 / p99 in ms.

| Requests/s | Serial | `pipeline_execution` |
|---|---|---|
| 1,400,000 | 26 / 125, 23 / 122; the executor is 92% busy | 19 / 41, 20 / 52; 74% |
| 1,700,000 | 128 / 724 | 49 / 378 |
| 2,000,000 | | 4% of the requests are refused or unanswered |
| 600,000 from 1,000 keys | 33 / 60 | 38 / 95; the second thread had no work, probably because every batch holds a retry |

It stays off by default, because it costs two thirds of a core and gained nothing on one machine. Next: enable it by the host's idle cores, and
pipeline batches with retries. The final engine takes as much CPU as the first, so applying the first one's effects would free most of a core.

## Without the switch

`pipeline_execution` is gone. A replica uses the second threads if its host has eight CPUs for each replica with the same host name. Seven replicas
on 32 cores therefore stay serial. Retries still disable the pipeline.

The figures are from an otherwise idle 32-core machine on a shared host. `bench-engine --acknowledgements --batch-requests 2048`, ns per request,
three rounds, four processes at a time. One code varied from 422 to 590, so single differences under 15% are noise.

| | Before | With the three changes below |
|---|---|---|
| Speculative, serial | 501, 627, 518 | 494, 590, 459 |
| Speculative, two threads | 373, 562, 417 | 318, 522, 401 |
| Ledger, serial | 608, 598, 536 | 498, 541, 539 |
| Ledger, two threads | 421, 594, 448 | 390, 575, 446 |

| Change | By itself |
|---|---|
| Execution checks the slots that the prefetch found, before it reads an index | Serial: 484, 563, 549 without, and 422, 502, 555 with. The profile had 4% on those loads |
| An order's result is encoded from registers | Not timed alone. The copy had 3% of the samples, probably a failed store forwarding |
| The final engine does not classify a regular batch | Not timed alone |

**2,000,000/s is completed, but not held.** Four replicas and the load on that machine, 2 million orders, 6 s, not verified, alternating. The third
run of each is `hot-symbol`, on a contended host. Threads are in percent of a core, on a backup:

| | Executor | Ledger | Second threads | Archive | Refused | p50 / p99, ms |
|---|---|---|---|---|---|---|
| Serial | 99, 99, 97 | 100, 89, 98 | | 22, 18, 22 | 13, 27, 18% | |
| Now | 97, 91, 94 | 98, 97, 95 | 48 to 57 each | 33, 31, 31 | None | 28 / 292, 174 / 730, 256 / 1,519 |

A request has 500 ns at that rate, and the queue stays short only below about 400. The book's thread, from timers in a prototype, in the same three rounds:

| | Decoding | Prefetch | Operations | Wait for the second thread | Whole |
|---|---|---|---|---|---|
| Speculative | 36, 41, 38 | 87, 171, 129 | 168, 199, 173 | 30, 41, 35 | 334, 468, 388 |
| The same, `hot-symbol` | 35, 52, 36 | 85, 221, 103 | 150, 281, 158 | 34, 38, 36 | 315, 620, 346 |
| Ledger | 37, 44, 37 | 102, 203, 142 | 197, 249, 206 | 25, 38, 33 | 390, 575, 446 |

The prefetch doubles with the neighbours' use of the host's memory. The ledger is the slowest thread, and the archive has a factor of three to spare.
Three structural alternatives for the prefetch and the operations, as prototypes that give wrong results and so bound the gain:

| Prototype | Whole, against 334, 468, 388 | Verdict |
|---|---|---|
| Two books by symbol: this thread skips the new orders of odd symbols, and looks up every cancel | 294, 389, 356; `hot-symbol` 297, 425, 365 | 8 to 17% for another core, before any merging of slots, quotas and session lists |
| No list of orders per session, which saves two lines per cancel | 331, 535, 382 | No gain |
| No undo log in the book; a rollback would copy the ledger's state | 339, 472, 354 | No gain |

On one machine, `peak@1000k:7` alternating with 30394c2, verified, before these changes: p50 5.8, 5.2, 5.2 and p99 13.1, 10.5, 11.1 ms, against 4.9, 4.8, 4.8 and
10.8, 11.5, 11.5. So the p99 of 271 ms was the host's. The median and the CPU time are 6 to 8% worse than the release's.
