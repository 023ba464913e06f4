# Exporting and verifying the trade record

## Problem

A replica stores batches, not results or trades. An export of tens of millions of requests must therefore replay them,
and an auditor must be able to check both the log and the CSV files with the public keys alone.

## Measurements

All on a shared machine (32 cores, load average 5 to 12), release build: 20,000,004 requests (47% new, 43% cancel, 10%
replace; 2,000 sessions; 2,000 symbols with log-uniform popularity), 929,685 trades, 400 requests per envelope. The
archive has 300 MiB, the signed log 513 MB and the orders file 1.9 GB. Single runs, unless three are shown.

| Command | 3 requests | 20 million requests |
|---|---|---|
| `audit export --log` | | 1.6 s |
| `audit export --orders --trades` | 0.06 s (`--orders --log`) | 14.9, 19.2, 19.6 s |
| `audit verify --log` | 0.012 s | 21.9 s |
| `audit verify --log --orders --trades` | | 22.5 s |
| `data inspect`, `audit prune` | | 0.11, 0.12 s |
| `data backup`, `data restore` (324 MiB) | | 0.37, 0.49 s |
| `order sell` | 0.013 to 0.015 s | 0.016 s |
| `book`, `status` | | 0.015, 0.006 s |

`cluster init` takes 0.075 s with 16 clients and 1.1 s with 1,000, most of it two syncs per key file.

Reading and decompressing runs at 13 million requests per second, as the `--log` export shows. The limit is the sequential
replay, at 0.75 to 1 us per request.

## Options tried

| Option | Result |
|---|---|
| Three threads: read; replay and decode rows; format and write | 17.1, 18.4, 20.5 s |
| The same, with rows decoded on the formatting thread from copied bytes | 14.9, 19.2, 19.6 s, alternated with the above. The profile put about a tenth of the samples in that decoding, so the guess was a gain of that size. None is visible in this noise |
| The same split in `verify`, with the CSV comparison on the second thread | 24.6 to 21.9 s for the log alone. Comparing both CSV files adds 14 s of CPU and 0.6 s of wall time |

The split stays for the sake of `verify`. Not tried: replaying from several checkpoints in parallel, which needs
checkpoints that the replica deletes, and storing results in the archive, which would tax every request for a rare read.

### Client signatures beside the replay

The files above have 400 requests per envelope. A log of generated load at 30,000 requests/s has 34 (2,000,617 requests,
58,919 signatures). On a log of that load, curve arithmetic took about 30% of the samples of `audit verify`. It ran on all cores, but the replay
waited for it after each run. It is now a pipeline stage of its own. Alternating runs on 16 shared cores at a load
average of 50 to 90:

| `audit verify --log` | Seconds | Median |
|---|---|---|
| The replay waits | 4.49, 3.89, 3.62, 4.60, 4.06, 4.13, 3.30, 4.22 | 4.10 |
| Overlapped | 3.79, 3.84, 2.95, 4.09, 3.55, 3.20, 3.68, 3.80 | 3.74 |

It was faster in 7 of 8 pairs, but the ranges overlap, so the gain of 9% is only indicative. The guess was 25%. With
idle cores the wait is shorter, and the gain may be smaller still. Export and verification remain linear in the unpruned
history, because the replay is sequential.

## Ten times the reference load

A day at the reference load is 3.5 billion requests, so each step should handle 1,500,000 requests/s beside a trading
replica. **That is met by the log export and the prune, and missed by everything that replays: 8.5 times with 16 keys, and
5.5 times with 1,000.** The prune was timed with 16 keys only. Its 110 MB/s would be 8 times the load with 1,000 keys, or 12
times if enough files keep all four removals busy.

Two histories that the first release wrote: 8,751,212 requests with 1,115,714 signatures of 16 keys, a quarter of them the
preload, and 1,801,845 requests with 1,736,834 signatures of 1,000 keys. Seconds, in three alternating runs on 32 shared
cores at a load average of 12 to 56. The new orders file has three more columns, and 46% more bytes.

| | 16 keys, before | After | 1,000 keys, before | After |
|---|---|---|---|---|
| `export --log` | 4.10, 2.03, 2.72 | 1.76, 1.08, 1.76 | 1.81, 1.59, 1.78 | 0.79, 1.03, 0.96 |
| `export --orders --trades` | 9.45, 7.24, 8.01 | 7.78, 6.82, 6.82 | 2.92, 3.53, 3.13 | 2.14, 2.03, 2.38 |
| `verify --log` | 11.41, 9.05, 9.76 | 7.46, 6.80, 6.57 | 4.90, 5.64, 5.47 | 1.86, 2.31, 2.08 |
| `verify` with both CSV files | 12.57, 12.02, 11.63 | 6.56, 6.32, 6.61 | 5.45, 5.17, 5.84 | 2.15, 2.22, 2.33 |

The roofline is the engine alone, on batches that are already decoded. Nanoseconds per request, two runs:

| | 16 keys | 1,000 keys |
|---|---|---|
| No events and no replies | 714, 621 | 977, 834 |
| With events, which the rows need | 709, 693 | 726, 1,010 |
| With events, outcomes and replies, as the first release replayed | 789, 853 | 1,254, 1,617 |
| The whole new `verify`, median | 755 | 1,230 |

The target is 667 ns. So no sequential replay meets it on this machine, and the audit is now within 10 to 40% of one.

| Change | Gain, from single runs unless it says otherwise |
|---|---|
| Signatures in groups of a few thousand instead of 32, on plain threads instead of a work-stealing pool | CPU of `verify` from 46 to 27 s with 16 keys, and from 63 to 30 s with 1,000. With 16 keys the wall time stayed, because the replay was the limit |
| Rows formatted in parallel, and compared as bytes until the first difference | The CSV files add nothing to the wall time of `verify`, where they added about 2 s |
| Decoding on four threads, and replies hashed only for the batches that a proof signs | Together: `verify` from 9.2 to 7.5 s and from 3.6 to 2.3 s; `export --log` from 3.1 to 1.3 s and from 1.9 to 1.1 s |
| The prefault thread of the replica | Page faults of the growing book were 10% of the replay's samples. Not timed alone |
| Reading each cache line of a batch's envelopes before the engine does | None in six alternating pairs per history (medians 7.3 against 7.1 s, and 2.4 against 2.3 s). Removed |

**Wrong guess:** that signatures and CSV formatting were the limit. Moving both off the critical thread changed almost
nothing with 16 keys.

Two designs could pass the roofline. Neither was built:

- **Replay several checkpoint intervals at once.** It needs every stable checkpoint in the archive and in the log. That adds
  19 MB to each 110 MB of archive, and the replica could no longer overwrite its previous checkpoint file, which
  `log-writes.md` measured as 2.3 instead of 1.7 ms at the p99 of a sync. Each further lane holds an order book and the
  rows of one interval, about 0.9 GB. Two lanes should give about 1.7 times the rate. It costs every request's tail for the
  sake of a background job, but exports by time would gain from it too.
- **Run the sessions and the book on two threads.** The book is about 55% of the replay's samples. But the sessions' limits
  depend on the sizes of the book's results, so the first thread would have to guess them, and a client can make a guess
  wrong. The rollback belongs in the engine, where it would also raise the peak rate.

### What the replay thread writes

The section above put the audit within 10 to 40% of the engine, and called the rest a roofline. That was wrong in part. A
replay without events and without a recording took a third less time with 16 keys, although the profile gave the recording
only a few percent of the samples. The probable cause is that stores to lines which another core has read are charged to the
engine's next instructions; the machine has no counters to confirm it.

The load average was 50 to 170, so wall times meant nothing. These are CPU seconds of the replay thread in `export`, in three
alternating runs. The histories are of rules version 2, with their preload: 8,751,212 requests of 16 keys at 45 per envelope,
and 4,998,484 of 1,000 keys at 5. The load made their envelopes larger than on a quiet machine, where they hold 8 and 1, so
both are easier than the histories above. Ten times the reference load is 5.83 and 3.33 s.

| Option | 16 keys | 1,000 keys | Verdict |
|---|---|---|---|
| Before | 6.39, 6.30, 7.65 | 4.74, 4.97, 6.72 | |
| The engine's new ladders and outcome pool | 6.25, 5.91, 7.23 | 4.80, 4.20, 5.18 | The base of the next three rows |
| Prefetching the next three batches' envelopes | 6.91, 6.16, 6.97 | 4.75, 4.08, 4.35 | No gain with 16 keys, and within the noise with 1,000. Not kept |
| Huge pages for `malloc`, through a glibc tunable | 6.81, 5.56, 5.84 | 4.00, 4.29, 3.87 | Perhaps 10%. It needs another allocator for the whole program, and a quiet measurement |
| No events and no recording | 3.73, 4.05, 5.88 | 3.98, 3.39, 3.58 | The roofline of one thread |
| The base again, at a higher load | 7.02, 6.81, 6.49 | 5.32, 4.72, 5.25 | The base of the last row |
| **Record only events and the batch's outcomes** | 5.81, 5.50, 6.01 | 4.21, 4.14, 4.56 | 15 and 20% less at the median, less in all six pairs, with identical files |

The recording had about 190 bytes per request: a context, copies of the operation and the result, and ranges. It now has about
45. The formatting threads decode the requests again and pair them with the outcomes, which costs them about 20% more.

Wall seconds of the result, with the log and both CSV files, on a stopped replica, at a load average that rose from 30 to 74:

| | 16 keys | Median, times the reference load | 1,000 keys | Median, times the reference load |
|---|---|---|---|---|
| `export` | 5.30, 5.41, 8.05 | 10.8 | 3.74, 5.76, 4.59 | 7.3 |
| `verify` | 5.12, 8.08, 5.85 | 10.0 | 4.40, 9.34, 4.57 | 7.3 |

**So the target is just reached with 16 keys, in the median only, and missed with 1,000.** There the engine alone is at about
nine times, so no sequential replay meets it on this machine. A quiet run is missing.

Signatures were never the limit: they run on other threads, through the cluster's verifier. The parallel designs are still not
built. Parallel lanes inside one export still need checkpoints that the replica does not keep. A split into two threads has
become harder, because the engine now asks the book for the class and the amount of each request's work. What remains cheap:

- Export the signed log every few minutes, which replays nothing, and extract or verify several logs at once. Each begins
  with a signed checkpoint. To be as strong as a series, each lane's state would have to be compared with the next checkpoint.
- The book encodes a depth update for every new order, and only those of cancels and replaces are read.

## Reconciliation

| Question | Decision |
|---|---|
| Where ClOrdID and Account come from | The order's tag, which the gateway writes as FIX fields. A fill's update carries the tag, so the export keeps no state per order |
| Where the short sale comes from | A flag of the order. A first design put it into the tag, where untagged orders could not have it |
| Expiries in the orders file, or in their own | Their own. The orders file has one row per request, and can be replayed as a trace |
| Positions per day or cumulative | Per day. A cumulative figure would silently depend on where the export begins |
| A day of hourly exports and prunes | `audit extract` reads the signed logs. It is a verification whose last stage writes instead of comparing |
| The other side of a firm's trade | Empty. The file goes to people who may not see a rival's accounts |

## Beside a replica

A probe wrote 8 KiB directly and synced it, in a loop, while a command ran on the same disk. Milliseconds, three
alternating runs at a load average of 30 to 46, which also disturbed the probe:

| Neighbour | p99 | Longest | Duration, s |
|---|---|---|---|
| None | 1.6, 4.6, 1.7 | 6, 28, 53 | |
| Export of 1.25 GB through the page cache | 4.4, 3.4, 5.6 | 393, 152, 173 | 8.3, 9.4, 9.5 |
| **Export of 1.67 GB in direct writes of 256 KiB, at idle priority** | 7.6, 4.3, 3.8 | 47, 46, 36 | 20.7, 15.0, 13.1 |
| Prune of one file at a time | 2.3, 4.7, 3.2 | 35, 49, 22 | 3.1, 3.3, 3.2 |
| **Prune of four** | 2.0, 5.9, 0.5 | 25, 86, 5 | 1.6, 1.6, 1.5 |

Direct writes remove the long stalls, and leave the p99 where it was. Idle priority has a price on a saturated machine:
beside the reference load, at a load average of about 40, exports ran at 200,000 to 810,000 requests/s and verification at
280,000 to 1,150,000. The prune ran at 4,400,000 to 5,200,000, and at 1,300,000 to 1,600,000 with one file at a time. The
load's latency in those runs was as bad between the steps as during them, so they say nothing about it. Small inputs keep
their priority, since an idle thread gets 0.3% of a busy core.

## Pruning while trading

A prune needs a checkpoint within the export, and the replica keeps only the newest. After an export of more than one
interval, there was none.

| Option | Verdict |
|---|---|
| The prune replays to the end of the export, and writes a base itself | That base has no quorum's proof, so later logs would not verify by themselves |
| Keep the newest checkpoint as the base, and the unexported batches before it | No state precedes those batches, so they could never become rows |
| Each prune pins a checkpoint for the next | The first prune removes nothing |
| **The export links the stable checkpoint into `pinned/`** | Chosen. It copies nothing, the base keeps its format, and a wiped disk loses its pins |

The marker now holds the history digest, because a recovery can give other batches the same sequences. A marker of the
first release does not say whether its export had a signed log, so it permits nothing by itself.

An incremental log could have held only the new batches. It repeats a checkpoint and one interval instead, so that one lost
file does not make all later ones unverifiable. For verification, a file with the replayed state is exactly as strong as
reading all logs again, whereas starting from each log's checkpoint would trust the quorum for the state.

## What a receipt proves

The first rules returned a cached outcome for any operation with the same 63-bit fingerprint, and a commit proof does not
show which rules its batch had. A version byte in the receipt proves nothing, since the forger writes the file.

| Option | Verdict |
|---|---|
| The receipt opens the batch digest, which covers the rules version | 96 bytes per envelope of the batch, from each replica to each client that asks |
| The engine appends the rules version to a reply | Changes the reply's format |
| **The envelope has a second request that the first rules cannot decode** | Chosen. It is 6 bytes, and its outcome is the proof |

## Decisions

- **The log has one entry per batch**, not per run, so that a decoding error still has a position.
- **The position of an alteration.** A changed request breaks its client's signature, which names the envelope. A changed
  timestamp breaks only the link to the next batch, and a changed parent field breaks two links; the second link tells
  these apart. A recomputed chain fails only at the next commit proof, and the archive keeps one per 512 KiB, so the
  message also says which positions are proven.
- **Results are checked at commit proofs only**, because a proof signs the results of its last batch. Later results depend
  on earlier state, but a wrong result that left no trace in a proven batch would pass. A receipt covers any one request.
- **CSV files are compared with the replay.** People read the CSV, so a valid log beside an edited CSV must fail.
- **Reads have no rows.** They take positions, but a file with only order flow can be replayed as a trace.
- **An invalid envelope is a finding, not a failure.** One firm can put one into the final history, and must not be able to
  make the rest unverifiable. Findings are printed as they come, so that a flood of them cannot displace another.
- **A number that a spreadsheet has rounded never verifies**, since it may name another order. The text columns are on by
  default although they cost 46% more bytes.
- **Prune follows a marker outside `data/`** that records a range, not only its end: a rebuilt replica may later backfill
  batches that precede its first export. An export after a prune refuses to replace a file, since the obvious loop of
  export and prune under one name would otherwise destroy the only copy.

## Rates before the trade ids and the further columns

The figures are the medians of three runs, in requests per second, on a stopped replica's data and a 32-core AMD EPYC
virtual machine that other work was loading. The first history has 8.8 million requests of the reference load with its
preload, and the second 1.8 million.

| | 16 keys, 8 requests per signature | 1,000 keys, 1 request per signature | Limit |
|---|---|---|---|
| `export --log` | 5,000,000 | 1,900,000 | The disk, and four decoding threads |
| `export --orders --trades` | 1,300,000 | 840,000 | The replay, which is one thread |
| `verify`, with both CSV files | 1,300,000 | 810,000 | The replay. Signatures take another 2 and 10 cores |
| Bytes per request: archive, log, CSV files | 26, 40, 152 | 90, 107, 156 | |

`prune` frees about 110 MB per second. Memory does not grow with the history: it is that of the order book, plus about
200 MiB, so 350 to 590 MiB at the reference load.
