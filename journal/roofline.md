# Roofline of the request path

All figures are from 32-core AMD EPYC virtual machines. The primitives were timed on a shared machine with a load
average below 3; the cryptography figures are the best of nine loops. The machines have no hardware counters, so cycles
and cache misses were not counted.

## Primitives

| Operation | Cost |
|---|---|
| Small loopback TCP write to a sleeping reader | 20 us for the writer; 56 us until the reader runs (p99 125) |
| Direct write of 8 KiB and `fdatasync`, one writer | 124 us |
| The same, seven writers in step, until the last finishes | 484 us (p99 779); 488 us with 48 KiB |
| The same, buffered | 548 us (p99 821); 765 us with 48 KiB |
| Ed25519 sign; verify | 8.6 us; 38 us, or 30 to 37 us each in batches of 2 to 64 |
| BLAKE3 of 64 B; 4 KiB; 32 KiB | 0.27; 2.4; 6.5 us |
| `latency_floor.rs` at 150,000 requests/s | p50 1.19 ms, p99 1.87 ms |

## Latency

A request needs six thread wake-ups (client thread, primary, backup, log, client thread, client), one signature, one
verification, about three of the primary's six sequential writes, and seven syncs on one disk:
6 x 56 + 9 + 38 + 60 + 484 = about 0.93 ms. The floor has two wake-ups fewer and no cryptography. If a batch cycle took
0.75 ms, the mean wait for the next batch would add half of that, for a p50 of 1.3 ms. The target is 1.49 ms, so it
leaves 0.2 ms for everything else.

Measured at 150,000 requests/s (`batch-closing.md` has the conditions): p50 3.15 ms and p99 6.97 ms, which is 2.6 and 3.7
times the floor. **The target is missed.**

| Part | Roofline | Measured mean |
|---|---|---|
| Client coalescing | 0 | Up to 20% of the latency, so about 0.3 ms (derived) |
| Authentication of about 1.3 envelopes | 50 us | 90 us |
| Batch cycle | 0.75 ms | 1.33 ms |
| Primary: six writes, then execution of 200 requests | 120 us and the execution | 520 us |
| Sync | 484 us | 607 us |
| Replies of one client thread, four links | 80 us | 79 us |

Coalescing, half a cycle of waiting, one cycle and the client hops add up to about 2.6 ms. The other 0.5 ms, and most of
the tail, are not explained: no single request was traced. Run-queue waits are a candidate. Per replica they were 0.16
thread-seconds per second for the log thread and 0.23 for the client threads, although most cores were idle.

## CPU and rate

Per batch, a replica makes six vote writes, up to 16 reply writes and about six internal wake-ups, about 0.6 ms of CPU in
all. So CPU follows the batch rate more than the request rate. Measured: 1.64 cores per replica at 150,000 requests/s,
against a target of 1.5, and 2.14 at 600,000.

Bytes do not limit the rate: batches hold about 40 bytes per request at 150,000 requests/s. Execution does. The ledger
thread needs about 1.0 us per request at 600,000 requests/s, and the primary's consensus thread spends 75% of its time in
`propose` there. That puts the ceiling near 800,000 requests/s. At 600,000 every request completed, with p50 6.8 ms and
p99 16 ms (worst run 22 ms), so the highest rate with p99 under 10 ms is lower. One million needs cheaper or parallel
execution; no change to the I/O threads can supply it.

## Wrong guesses

- Batched verification was expected to halve the cost of a signature. With distinct keys it saves at most 20%.
- `aws-lc` verifies no faster than `ed25519-zebra` (43 against 38 us).
- Thread placement was expected to be most of the gap. Pinning left p50 unchanged (`batch-closing.md`).

## Not measured

Signatures at every replica against the MAC form, and 1,000 client keys. By arithmetic only: the measured 28,000
envelopes/s at 38 us would add about 1.1 cores to each backup.

## After tracing single requests

The sections above are the first analysis. `thread-placement.md` found the unexplained part in the run queue, and
`commit-path.md` has the comparison of signatures and MACs. With placement, p50 is 2.1 ms and p99 4.0 ms. The parts of the
median, from traces of a build that coalesced for 20%, against a floor of 1.15 ms:

| Part | Roofline us | Traced us |
|---|---|---|
| Load generator's sleep, and client coalescing | 0 | 310 |
| Client to primary | 56 | 78 |
| Verification and the wait for the batch | 40 + 375 | 500 |
| The primary's writes, until the last backup's sync has ended | 600 | 750 |
| Replies, until the client has all seven | 136 | 230 |

Execution now costs 0.6 to 0.7 us per request in the running replica, and the primary's six writes 0.1 us more, on one
thread. That is the ceiling of 1,140,000 requests/s that an overload completes. At 1,000,000/s that thread is over 90% busy,
so any pause takes long to drain: p99 is 10 ms in a 5 s run, and 22 ms through checkpoints. Not tried: sending the orders
from another thread; executing symbols in parallel; a small log that is recycled once the archive is durable, which would
end the zero-filling of new segments.

`target-runs.txt` has every run behind the table of targets, as input for `kestrel-lab targets --merge`.

## Execution toward 2,000,000 requests/s

Execution now has a thread of its own. Everything in this section was measured at a load average of 40 to 150 on 32 virtual
cores, without hardware counters. One binary varied from 330 to 850 ns per request, so **only variants that ran at the same
time can be compared**, and differences under 10% are noise. At a load average of 50 to 70, runs of 10 s on real
processes completed all of 1,000,000 requests/s on the four flows, with a p99 of 20 ms for `long-lived` and 1.8 to 2.8 s for the others.

### Cores

A profile of all seven replicas and the load, with `old-cancels` at about 500,000 requests/s and large batches, before the changes below:

| Thread | Share of all CPU time | us per request and replica | Cores at 2,000,000/s |
|---|---|---|---|
| Executor | 25% | 0.89 | 12.5 |
| Ledger | 25% | 0.89 | 12.4 |
| Four client threads | 10% | 0.37 | 5.1 |
| Consensus | 9% | 0.32 | 4.4 |
| Archive and event files | 6% | 0.23 | 3.2 |
| Log | 4% | 0.13 | 1.8 |
| Load generator | 20% | 4.8 in all | 9.6 |

That is 49 cores, or 25 at 1,000,000/s. With engines a quarter faster it is 43. To fit 32 cores with none idle, each engine
would need 0.28 us. **So on one machine the sum of the cores limits the rate, and executing symbols in parallel would only add to
it.** It was not built. It would also have to keep one order of positions, of free order slots, and of each session's list, all of
which are in signed results or snapshots, and firms' quotas couple all symbols. On separate machines each engine has a core, and
2,000,000/s needs 0.45 us per request. The best runs reach that, at 0.33 to 0.44; a busy host does not.

### Instructions, misses and bytes

| Per request | Count | Time |
|---|---|---|
| Instructions (Callgrind; the ledger has 3,300) | 2,780 | 0.30 us at three per cycle |
| Mispredicted branches | 13 | 0.08 us |
| Lines outside L2, counted from the code: an old cancel; a new order | about 11; about 9; 8 more if a level comes or goes | 0.08 to 0.2 us in bursts |
| Bytes of a batch; of a reply | 40; 14 | At 2,000,000/s the primary sends 480 MB/s |

The instructions have no peak: session rules 600, the operation 600, prefetch passes 400, linking and unlinking 380, decoding 300.

### Options

`kestrel-lab bench-engine --batch-requests 1024 --requests 4000000`, the median batch, in ns per request. Each cell is the median
of three to six runs before and after, and the two of a cell ran at the same time.

| Change, by itself | `old-cancels` | `reference` | Verdict |
|---|---|---|---|
| The whole heap in huge pages (`glibc.malloc.hugetlb=1`, two runs) | 532 to 439; 583 to 502 | | Showed that ladders and reply caches miss the TLB. Not kept: it changes the memory of the whole process |
| Ladders as B+ trees in a slab, with a prefetched descent | 561 to 424; ledger 514 to 394 | 418 to 351; ledger 634 to 443 | Kept |
| Cached outcomes in one pool, with eight-byte handles in the session | 424 to 398; ledger 394 to 426 | 351 to 339; ledger 443 to 549 | A loss in the ledger |
| The same, freeing blocks only after the batch | 840 to 748; ledger 784 to 773 | 716 to 685; ledger 788 to 755 | Kept |
| Groups of 128 instead of 64 | 748 to 770; ledger 773 to 773 | 685 to 643; ledger 755 to 683 | Kept, within the noise |
| Varints of two to eight bytes without a loop, and one account lookup per envelope | | 712 to 676; ledger 745 to 669 | Kept. Mispredictions fell from 14.6 to 12.9, and 18.0 to 15.7 |
| A `postcard` output that pushes short slices bytewise (timed with the previous row) | | | Removed: 56 instructions fewer in `memcpy`, about 80 more elsewhere |
| Prefetching the free order and level records | `cancel-bursts`: 818 to 764 | 760 to 766 | Kept. The two stalled lines fell from 6.3% of the samples to under 1% |

All but the last together, and including the checks of the trading day that were added meanwhile:

| Workload | Speculative | Ledger |
|---|---|---|
| `reference` | 802 to 854 | 859 to 771 |
| `old-cancels` | 1,060 to 884 | 976 to 879 |
| `hot-symbol` | 722 to 680 | 773 to 649 |
| `cancel-bursts` | 900 to 705 | 839 to 589 |
| `long-lived` | 697 to 666 | 861 to 688 |

**Wrong guesses.** A block that an acknowledgement has just freed was taken to be in the cache, but it was last written many batches
earlier, so reusing it at once was a store miss that nothing had prefetched. The same held for order slots after a burst of cancels.
Hashing the replies on another thread looked worthwhile in the benchmark's profile, but most of that hashing is the benchmark's own,
and in the replica it was under 2% of the executor.

**Next,** by expected gain: one session record for the engine and the book (two misses per new order); flat arrays instead of
segments (about 250 instructions); passing the prefetched slots to execution (150); and one engine instead of two, which is the only
change that could fit 2,000,000/s on 32 shared cores. `cancel-bursts` offers about 2,600,000 cancels/s for 20 ms, so its p99 of 10 ms
needs 0.57 us per cancel.
