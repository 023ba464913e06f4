# The book's memory layout, prefetching and huge pages

## Problem

With 2 million resting orders, execution took about 1 us per request and set the highest rate. The aim was 0.3 us.
**It is missed:** the best runs now take about 0.4 us, and the medians below are 18 to 42% under the earlier ones.
`session-table.md` covers the part outside the book.

## Roofline

Timed on a loaded 32-core AMD EPYC virtual machine at 3.06 GHz, without hardware counters.

| Primitive | Cost |
|---|---|
| Dependent random load in 4 MiB to 1 GiB, huge pages; small pages | 155 to 220 ns; 150 to 400 ns |
| Added time per random prefetch beside other work: singly; in bursts of 4, 16, 64 | 33 to 44; 23; 10; 8 ns |
| First access to a huge page; to 2 MiB of small pages | about 5 ms; about 1.2 ms |

The shared L3 cache hardly helps, so whatever leaves the 1 MiB of L2 is a miss. A request of the reference flow has about
seven, estimated from the records that it touches: 1.3 us in series, and 0.06 to 0.14 us in bursts. Callgrind counted
3,190 instructions and 20 mispredicted branches per request before this work, and about 2,300 and 12 now.
At three instructions per cycle and 18 cycles per misprediction, those take 0.32 us without any miss.

## Layout

- An order and a level are one cache line each, in slabs with 32-bit slots that are reused last in, first out.
- Arrays grow by segments of 2 MiB, each a huge page. Indexes grow by splitting one page of 32 KiB. Nothing copies or
  rehashes a whole table.
- An index bucket is one cache line with seven entries, which are compared at once.
- A thread touches eight segments in advance, so that a growing book does not wait 5 ms for a page.

## Measurements

    kestrel-lab bench-engine [--role speculative|final|ledger] [--resting-orders N] [--batch-requests N] [--sleep-us N]

Reference flow, 2 million orders, 40,000 sessions, 512 requests per batch, speculative engine unless stated. Nanoseconds per
request: the median of three runs, and their range. The virtual machine ran nothing else, but its host was busy, and one
binary varied by up to 2x. **Only rows of one group, which ran at the same time, can be compared**, and differences under
about 20% are noise.

| Group | Variant | ns per request |
|---|---|---|
| 1 | Before: groups of 32 prefetched, operations decoded twice | 1,466 (1,308 to 1,762) |
| 1 | With chunked undo logs and the prefault thread (888b07b) | 1,348 (1,220 to 1,863) |
| 1 | With a rolling pipeline, buckets, the new session table and one decoding (5085b21) | 1,310 (1,038 to 1,311) |
| 1 | With bursts of 64 in place of the pipeline (0899e5b) | 1,028 (654 to 1,060) |
| 2 | With bytewise varints (8a2cf1c) | 1,025 (948 to 1,100) |
| 2 | **Current** (e812bb8) | 1,157 (1,018 to 1,176) |
| 2 | Current, with the derived encoding of requests, operations and results | 1,047 (842 to 1,152) |
| 2 | Current, **without prefetching** | 2,045 (1,564 to 2,416) |
| 3 | Current, groups of 32 | 995 (757 to 1,040) |
| 3 | Current, linear probing in place of buckets | 894 (765 to 1,023) |
| 3 | Current, **without huge pages** | 1,296 (689 to 1,574) |
| 3 | Current, final engine without events | 818 (644 to 1,006) |

| Case, each pair at the same time | Before | Current |
|---|---|---|
| Final engine with recorded events | 1,249 (1,023 to 1,531) | 728 (559 to 829) |
| 200 requests per batch, 500 us of sleep between batches | 1,889 (1,632 to 2,500) | 1,175 (1,108 to 1,701) |
| 2,048 requests per batch | 1,075 (1,011 to 1,628) | 879 (527 to 1,147) |
| 20 million orders, 400,000 sessions | 836, 1,164, and one run over the 55 s timeout | 660 (549 to 1,097) |

Prefetching nearly halves the cost, and bursts beat the pipeline in all three runs. Small pages were about 50% slower than
the other speculative rows of their group in two runs, and no slower in the third. The gains of the undo chunks, the
buckets, the group size and the inline encoding are each **below the noise**; only their sum shows, in Callgrind's counts. The
current code was slower than 8a2cf1c in two runs of three, which is within the noise too. The slowest batch of a run took
0.6 to 3.5 ms at 512 requests. The prefault thread was not timed on a growing book.

Further runs, one at a time in turn, on a shared machine with a load average of 10 to 22:

| Series | Before | 888b07b | 5085b21 | 0899e5b | 8a2cf1c | Current | Current, small pages |
|---|---|---|---|---|---|---|---|
| First | 624 (595 to 759) | | | | | 402 (383 to 435) | |
| Second | 810 (693 to 837) | 965 (784 to 1,125) | 732 (630 to 791) | 634 (514 to 728) | 414 (412 to 564) | 514 (489 to 660) | 645 (447 to 859) |
| Third, eight runs | | | | | 625 (479 to 792) | 592 (503 to 877) | |

Bursts and bytewise varints each gained in all three runs of the second series. The third series checked whether the last
commit is a loss, and shows no difference.

## Wrong guesses

- **A rolling pipeline**, in which each request advances the loads of later ones, should have hidden every miss behind
  execution. Instead 23% of the samples fell on prefetch instructions. The likely reason is that a prefetch that misses the
  TLB does not retire, so it overlaps only with those in the same reorder window. The burst figures above agree with that.
- Misses were taken to be the main cost. A book ten times as large costs no more per request.

## Not tried

- One virtual reservation per array. The segment lookup costs about eight instructions per access.
- Passing the slots that the prefetch found on to execution, which looks each key up again (about 150 instructions).
- A ladder that can be prefetched. `BTreeMap` and its allocations take 5 to 10% of the time. (Since built: `roofline.md`.)
- Executing symbols on several threads.

## Cost of a mass cancel, at 0cd7bdb

One request cancels at most 1,024 orders, and its time hardly depends on the size of the book. These are the times of the book
alone, without events, from one run on an AMD EPYC virtual machine:

    cargo run --release -p kestrel-lab --example mass_cancel -- 10240 2048000 20480000

| Resting orders | Requests timed | Median | Longest |
|---|---|---|---|
| 10,240 | 10 | 0.18 ms | 0.27 ms |
| 2,048,000 | 200 | 0.17 ms | 0.50 ms |
| 20,480,000 | 200 | 0.22 ms | 0.55 ms |
