# The answer path: wake-ups, relay threads and per-batch answers

## Problem

With 1,000 keys, a request took 17 ms across machines against a floor of 12, and 6 to 15 ms on one machine against 1.6. Separate runs of one
binary differed by 4 ms from minute to minute, which is more than any option gains. So the earlier comparisons of single runs decided nothing.

## Method: switches that change within a run

The commit "Answer per batch, and add switches for the answer path" has a macro `knob!`. A variable such as `K_LAZY=0/1` lists values, and every
process draws the same one from a hash of the switch's name and of the wall clock's current 300 ms. Several switches vary independently in one run.
`bench` writes its traces to `K_SAMPLES`. Each period has a p50, from which the median of its ten neighbors is removed, and the figure of a value is
the trimmed mean of its periods.

A failed build once gave a run in which three switches did nothing. They differed by up to 0.5 ms without the removal of the drift, and by up to 0.26 ms with it.
So **differences under 0.3 ms are noise**, or under 0.5 ms in rows marked *, whose drift was not removed. The runs took 15 to 100 s against 200,000 orders, and were not verified.

## Across machines: 7 x 8 cores, 16 relays, 16 client machines

p50 in ms. Compare only within a row.

| Option | Result | Verdict |
|---|---|---|
| The relay reads its clients only when a bundle is due | 17.4 against 18.1 | Kept. The trace now counts that wait as `relay_network` |
| The spacing of bundles counts two more in flight | 17.6 against 17.9 | One more is kept |
| Bundles at most 0.5, 1 and 2 ms apart | 19.9, 18.2, 17.6 | 2 ms stays |
| Bundles for the primary every 0.5 ms, and copies every 3 ms* | 18.5, against 16.3 with both at 2 ms | Rejected |
| Inline proposals, against references* | 18.9 against 18.1 | References stay |
| The primary's bundle is written before the copies | 18.4 against 18.4 | Kept, as the shorter code |
| The certificate, both records, or the batch starts a sync* | 18.0, 18.7, 18.7; with 16 keys 10.1 against 10.5 | The certificate stays |
| Batches 1.2, 2 and 3 ms apart* | 18.4, 18.2, 18.9 | 2 ms stays |
| Two syncs in flight* | 20.8 against 20.7 | The sync grows by what its wait shrinks |
| UDP on all links* | 20.8 against 22.4 | `datagrams.md` |
| Answers are encoded during the sync | 17.8 against 17.7 | Removed |
| The client threads write all answers, and the log thread none | 18.7 against 18.8 | Unchanged |
| A second relay thread writes answers* | 17.4 against 17.5 | Kept for one machine |
| A backup sleeps 0.7 ms after it has read copies | 18.6 against 18.2 | Rejected |
| Batches 2, 3 and 4 ms apart; bundles 2 and 3 ms apart | 17.9, 18.1, 19.1; 18.4, 18.4 | 2 ms stays |
| Clients ignore the notices of congestion | 15.7 against 15.7 | They stay, for processors without IFMA |
| No watch copies | 17.6 against 17.9 | Rule F2 needs them |
| Idle-priority spinners on every replica and relay core, so that no CPU sleeps (separate runs) | 32 and 29, against 17 | Rejected |
| `reno` instead of `bbr`; pinned threads (separate runs) | 18.3, 16.9; 17.2, 16.8; against 17.3, 16.7 | No gain |

The wrong guess was that a shorter wait anywhere must help. The virtual machines share saturated hosts, so every further wake-up or packet slows all
of them: more frequent bundles also lengthened `client_queue` and `sync` on other machines. That is why spinning doubled the latency, and why the one
clear gain came from sleeping longer.

## One machine: four relays, AVX-512 IFMA

The processes use 22 of 32 virtual CPUs: the generator 7, the relays 3.7 and the replicas 11. Two thirds of that is user time, with flat profiles apart from
signing (a quarter of the generator) and verification. At half the rate, the same build takes 2.8 / 5.8 ms. The largest stages are `relay_network` and `network`,
in which answers queue in the relay and the generator.

| Option | Result | Verdict |
|---|---|---|
| A second relay thread writes answers | 6.7 against 7.0, and p97 10.7 against 11.9; on a slower host* 7.6 against 8.3 | Kept |
| One relay thread that reads after every 8, 24 or all writes* | 6.7, 5.9, 5.9 | 32, beside the second thread |
| Eight relays instead of four (separate runs) | 10.4 and 5.7, against 13.3 and 11.4; earlier 6.2 against 5.7 | The host decided |
| The relay reads its clients only when a bundle is due | 7.0 against 6.7; 6.2 against 6.2 | Kept for the network |
| Answers are encoded during the sync | 6.9 against 6.8 | Removed |
| The client threads write all answers* | 8.7 against 7.3 | The log thread keeps writing them |
| The client threads may also use the replica's own two CPUs* | 8.5 against 9.6; 7.7 against 8.2 | Kept |
| The ledger runs on both of those, and not only on the log's* | 7.4 against 8.2 | Kept |
| The ledger at idle priority* | 8.7 against 9.4 | Rejected: another process could starve checkpoints and fills |
| The log thread does not spin while a proposal is checked | 6.8 against 7.0; with 16 keys 2.06 against 1.93 | It spins only for proposals up to 20 KiB |
| Huge pages for `malloc` (separate runs) | The same CPU time | Rejected |

Not built: signing with IFMA, which would save about 12% of the generator's time but needs secret-key arithmetic of our own; and one hash-chain token per batch instead
of a local commit's MAC per client, which would save about 4% of all CPU time and change rule C2.

## Answers per batch

The node used to create a reply and a local commit for each client under its lock, and a client thread looked each client up twice. The node now releases a whole
batch. One pass encodes both frames, and the local commits wait as bytes. A local commit therefore names its own batch's sequence, which the certificate covers. A relay
discards the local commits of a client without incomplete replies after one lookup in a small table. These two were not switched separately.

## Stalls

- Stalls of 120 to 1,100 ms in the first run of a series came from clients that started after `--start-at`, while files were still being copied.
- Single gaps of 200 to 270 ms remain in about one run of 100 s in three. The kernels counted 14 to 31 TCP timeouts in half an hour, and their minimum is 200 ms. That fits, but no gap was matched to one.
- Four times a primary closed its link to one backup at 24 MiB of unsent bytes. That backup made about 1,000 fetches in the run, and the clients' latency did not rise. The fetch timeout was constant, so a link that
  needs longer for an answer of 2 MiB got a duplicate per timeout. It now doubles. That this was the cause is a guess: pauses of 1.5 and 2.5 s, the second at 450 Mbit/s, did not reproduce it.
