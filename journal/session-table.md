# The session table, and the cost of a request outside the book

## Problem

Each request is decoded, finds its session, releases acknowledged outcomes, and encodes, caches and hashes its own. In a
profile of the reference flow that was about half of the engine's time. The largest single cost was the session lookup: two
serial misses in a `HashMap`, which cannot be prefetched. `book-memory-layout.md` has the method and the timings.

## Design

- A session is one cache line in a segmented array, found through the book's kind of index. Three short passes over a group
  of 64 requests load the buckets, the sessions and the reply caches. Execution checks the guessed slot against the key.
- A cached outcome takes 32 bytes and holds up to 22 inline, which covers an ordinary order, cancel or replace. It took 48.
  It has since grown to 64, to hold the request as well (`request-identity.md`).
- Reply caches are ring buffers, because a retry must find any of 4,096 outcomes in constant time.
- The entries have since moved to one pool, and a ring holds only their handles (`roofline.md`).
- The state machine decodes an operation once, and appends its result to the reply in place.
- Undo entries lie in chunks of 128 that are reused last in, first out. A ring buffer cycled through the capacity of its
  largest burst.

The table changed in one commit with the pipeline, so its own gain was not measured.

## Encoding

The format is unchanged. Requests, the three trading operations, accepted results and depth events have inline codecs, and
everything else falls back to the derived ones. Tests compare the two on mutated inputs.

| Callgrind, per request | Instructions | Mispredicted branches |
|---|---|---|
| Whole engine before, with the derived encoding | 3,190 | 20.4 |
| With bursts, buckets and varints a word at a time (0899e5b) | 2,640 | 10.6 |

Those counts are for 300,000 orders. For 200,000, and without the C library, 0899e5b has 2,600 and 9.6, and the current code,
with bytewise varints, has 2,290 and 12.1.

**Wrong guess:** varints without branches. Gathering and spreading the seven-bit groups took 40 to 53 instructions for each
of 14 integers, most of which are one or two bytes long. The plain loop replaced them. It was faster in four runs of six, and
could not be told from the derived encoding in elapsed time.

### The inline codecs alone

Commit 7b4b70e was compared with a copy in which `decode_request`, `decode_operation`, `encode_result`, `encode_event` and
`write_varint` call `postcard`. Each pair of `kestrel-lab bench-engine` runs had a random order and four cores. Four to six pairs ran at
a time on an otherwise idle 32-core machine. Times are nanoseconds per request: lowest / median / highest.

| Role | Resting orders | Pairs | Inline | `postcard` | Mean gain and standard error | Inline faster in |
|---|---|---|---|---|---|---|
| `ledger` | 500,000 | 23 | 343 / 420 / 752 | 422 / 539 / 913 | 159 ± 26 | 23 |
| `speculative` | 500,000 | 23 | 331 / 455 / 717 | 369 / 470 / 868 | 35 ± 33 | 13 |
| `speculative` | 200,000 | 88 | 324 / 385 / 585 | 364 / 430 / 782 | 56 ± 10 | 73 |

The inline codecs stay: they save 22% of the ledger's median and 10% of the executor's with the smaller book. With the larger book,
the executor's gain is within the noise. A first measurement of three pairs per role decided nothing.

## Hashing

Reply digests take about 7% of the engine's time. Best of 3,000 loops, in nanoseconds:

| Bytes | 64 | 200 | 1,000 | 4,000 | 8,192 | 32,768 |
|---|---|---|---|---|---|---|
| BLAKE3 | 235 | 407 | 1,690 | 5,301 | 2,287 | 4,635 |
| SHA-256 | 157 | 235 | 718 | 2,607 | 5,295 | 20,545 |

SHA-256 would save about 15 ns per request on replies of 14 bytes per request, and lose on large envelopes and checkpoints.
That does not justify a second hash function in the formats.
