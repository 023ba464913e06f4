# The gateway's threads

## Problem

T18 asks one gateway to add at most 1 ms at p99 at 50,000 requests/s, and to hold 150,000. At 615c4b5 its main thread took 17 to 20 us
a request, so 50,000 requests/s saturated it.

## Roofline

At 150,000 requests/s a thread has 6.7 us. A request is about 130 bytes in and 240 out, 400 bytes of journal, four AES-GCM-SIV operations
(1.2 us together), and about ten row changes. That is 60 MB/s to the page cache, so neither memory nor disk is the limit.
The serial part, which is sequence numbers, names and rows, needs an estimated 5,000 instructions and five cache misses, or 1 us.
It takes five times as many instructions, because rows are encoded and decoded at each use.

The first profile had 26% in the kernel, 18% in the allocator, and no function of the gateway above 3%.

## Design

| Thread | Work |
|---|---|
| `gateway-network` | Sockets and TLS, parsing and validation, and the formatting of reports |
| Main | All state and every decision, and the journal's writes |
| `gateway-cluster` | The client library, label encryption, and agreement on the streams |

The network thread computes only pure functions, which the simulation calls inline. The cluster thread looks like a slower network,
which the simulation already has. The crossings of commands and events are in `threaded_link/tests.rs`.

## Changes

Instructions are the main thread's per request, under callgrind with 60,000 requests. Each row includes those above it, so its gain is the
difference. CPU times compare a change with its predecessor in runs of 2 to 5 s. The machine had a load of 25 to 80 on 32 cores, and
differences below 10% are noise.

| Change | Instructions | Main thread, us | Note |
|---|---|---|---|
| Before | 67,600 | | |
| The client library on its own thread | 39,700 | 19.6 to 14.0 at 50,000/s | One pair of runs |
| Results and events cross as flat bytes | 42,400 | Not comparable | Both runs ended in refusals. Reading and freeing the other core's boxes had been 10% of the samples, and the allocator fell from 18% to 8% of the cluster thread's |
| A slot mask in each page of rows, and 16,384 requests of a session in the library | 40,100 | | With 4,096, the cluster's window was refilled only once a round |
| A tag index in each message, cheaper number parsing and name lookups | 33,800 | 10.7 to 10.7 at 50,000/s | |
| Reports formatted by the network thread, and pending names in a B-tree again | 30,700 | 6.5 to 7.2 at 150,000/s | The first version that finished runs at this rate |
| 16 KiB of input a round instead of up to 1 MiB, and reused buffers | 31,100 | Unchanged | No gain in time. Overload at the main thread now fills the trader's socket instead of causing refusals |
| Varints written without `memcpy` | 31,300 | 7.3, 8.0, 9.2 to 7.0, 7.0, 7.1 | |
| Reported events skipped by a key, undecoded; a table's first page is not shrunk | 29,400 | To 6.7, 6.9, 7.2 | |
| Parsing and validation on the network thread | 24,500 | 7.0, 7.3, 7.4 to 6.2, 6.2, 7.6 | |

| Rate | Version | Main, us | Cluster, us | Network, us | p99 of three alternating runs, ms |
|---|---|---|---|---|---|
| 50,000/s | Before | 17.5 to 18.7 | | 3.3 to 4.2 | 52, 31, 89 |
| 50,000/s | After | 8.0 to 10.8 | 8.9 to 13.4 | 5.1 to 7.9 | 8.1, 7.5, 27; the library alone had 12 in one run |
| 150,000/s | After | 6.2 to 7.6 | 5.4 to 6.3 | 2.4 to 2.7 | 782, 425, 612 |

At the lower rate, wake-ups and small rounds add to each request. At a load of 80, `scripts/bench-gateway.sh` gave a p99 of 70 to 500 ms at
50,000 requests/s, and refusals at 150,000.

### The disk

The journal wrote 21 MB/s at 50,000 requests/s, and another 25 MB/s of zeros for new segments, which were synced 16 MiB at a time. A disk
that the replicas share is busy meanwhile. Two runs of 6 s each:

| New segments | Time in syncs of over 4 ms | Mean write of the main thread |
|---|---|---|
| Filled with zeros | 137 and 104 ms | 16 and 13 us |
| Filled, with a sync after each 128 KiB | 26 and 218 ms, and three times as many syncs | 10 and 23 us |
| **Sparse** | 17 and 0 ms | 37 and 33 us |

No report waits for a sync or a timer: `sync_wait` counted one output in runs that kept up, the Logon.

## The stages on a quiet machine

32 AMD EPYC cores without IFMA, 50,000 requests/s, medians of three alternating runs of 3 or 4 s, p50 / p99 in us. The commit "Prototype gateway
switches and traces" has the probes and the switches. The later stages are weighted by requests.

| Stage | Before | Now |
|---|---|---|
| Network thread to main thread | 50 / 1,235 | 45 / 180 |
| Main thread to cluster thread | 60 / 410 | 50 / 300 |
| **The cluster, with tagged requests and a subscriber** | 1,765 / 2,980 | 1,840 / 3,125 |
| Decryption of a reply; now until its last part | 95 / 300 | 110 / 265 |
| Cluster thread to main thread | 45 / 1,200 | 55 / 260 |
| Applying the results | 140 / 645 | 70 / 220 |
| Numbering and the journal's write | 85 / 370 | 55 / 140 |
| Main thread to the socket, with formatting | 165 / 1,090 | 90 / 200 |
| Not traced: the generator's two threads, loopback and parsing | 530 | 180 |
| Through the gateway | 2,939 / 5,752 | 2,493 / 3,882 |
| Client library, plain orders | 1,756 / 2,943 | 1,600 / 2,658 |
| Client library, tagged orders | 1,902 / 3,466 | 1,795 / 3,370 |

The tail was in three hand-offs, and no stage before them was that long: a woken thread waited behind a replica's. The gateway now places its
threads as the benchmark's load threads do, and so does `fix_load` on both routes.

It adds 0.9 / 1.2 ms, so **the latency of T18 is missed** by 0.2 ms. Of the 1.2 ms, 0.7 is what a tagged request costs without any gateway: each of
seven replies has the whole order. The gateway's own part is 0.7 / 0.5 ms.

| Alternative | p50 / p99 | Without it | Verdict |
|---|---|---|---|
| A CPU and a short slice for each thread | 2,616 / 4,362 | 2,812 / 5,398 | Adopted |
| Results passed on in twelves, before the stream's update | 2,612 / 4,589 | 2,812 / 5,398 | Adopted |
| Both | 2,493 / 3,882, worst 4,066 | | |
| Also all three threads busy-poll | 2,152 / 3,980 | 2,493 / 3,882 | Three whole cores, and no better p99 |
| The journal on tmpfs | 2,973 / 5,653 | 2,939 / 5,752 | No gain |
| A sync every 200 ms | 2,929 / 5,750 | 2,939 / 5,752 | No gain |
| No event stream, as a bound for a stream thread (tmpfs) | 2,948 / 6,009 | 2,973 / 5,653 | No gain |

Not built: a result that omits what its request said, which would attack the 0.7 ms.

### 150,000 requests/s

One session, three runs of 8 s, p99 in ms. Every request was accepted. The main thread takes 6.4 us a request, which is 96% of its time. Its
profile is flat: results 39%, input 18%, the journal 12%, the allocator 8%.

| Build | p50 | p99 |
|---|---|---|
| Now | 9.4, 5.8, 16 | 49, 32, 154 |
| Without placement | 53, 8.1, 12 | 308, 35, 172 |
| A sweep logs as many bytes as the changes, not half | 152, 9.2, 9.8 | 279, 80, 116 |
| Output does not wait for the journal's write, and a sync every 50 ms | 9.9, 6.5, 8.5 | 55, 13, 55 |
| Huge pages and larger caches in glibc's allocator | 28, 5.4, 6.8 | 108, 12, 27 |

Three smaller changes were chosen from the profile, and not timed singly: offsets in each page of rows, ClOrdIDs that expire 64 at a time, and a
cache of decrypted tags.

## Wrong guesses

- A hash map of the pending names saved instructions, but took 7% of the time in cache misses once a backlog had grown it.
- Fewer instructions did not show at 50,000 requests/s. Only a saturated thread measures capacity.
- The journal's syncs on the replicas' disk, and the event stream, were the suspects for the latency. Neither costs any.
- mimalloc was not tried again, because the replicas share the binary ([batch-closing.md](batch-closing.md)).

## Left open

- Encoding, decoding and copying rows is a third of the main thread. Keeping pending requests and recent orders decoded would remove most of it.
- One FIX session is one cluster session, so `session_window` (4,096) limits it to 150,000 requests/s at a latency of 27 ms.
- While other clients are active, the flood limit gives a client with a backlog their rate plus 8 MiB/s. A tagged order has about twice the bytes of a plain one. The runs above had no other client.
