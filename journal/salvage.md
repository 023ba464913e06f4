# Recovery from damage on every disk

## Problem

Three failures were reproduced on 0cd7bdb:

- One flipped bit in each of the seven checkpoints, then `data recover`: an empty book, although the archives held 97,321 final
  requests. A damaged checkpoint fenced the replica and moved its intact log aside, and nothing ever replayed the archive.
- One flipped bit in each of the seven logs: `data recover` succeeded and the cluster changed views for ever. Every report named a
  certificate from before the final history.
- One bad archive block moved its whole file aside. In one trial of nine that left the range on no replica.

## What costs a replica its votes

Only the log holds promises. A replica whose engine is behind its votes was already a supported state, after a transferred
checkpoint that was not stored. So checkpoint and archive damage no longer fence, and the start replays the archive. The first
failure then needs no operator.

A log whose last segment is intact still holds the whole durable state, so even some log damage could go without a fence. That was
not built: the fence of one replica costs two view changes, and one rule is easier to check than two.

## Archive damage

| Option | Verdict |
|---|---|
| Keep the file, and remember its bad ranges in memory | The export and the prune, in other processes, would not know them, and a restart forgets them |
| Keep the file, with a marker file per bad range | Every reader must merge two kinds of file, and the bad sector stays in use |
| **Copy each series of intact blocks to a new file** | A file's name stays the truth, so no reader changes. It costs one copy of at most 64 MiB |

Block checksums have no key, and zstd stores incompressible client bytes verbatim. A block that is found after damage is therefore
accepted only with a valid commit proof.

The first version kept the blocks after a torn one in the open file. The crash tests found the result: a gap that the log, torn
too, did not reach, so the export failed until the replica had caught up.

## How the firms pool their disks

| Option | Verdict |
|---|---|
| Fenced replicas exchange what they salvage over their links | No files to move, but the state machine would need a second catch-up protocol for data without proofs, and the operator still has to decide about losses |
| **Each firm writes a signed file, and all compute one plan** | Offline, repeatable and testable without a network. Liars can send different files, so agreement is left to the next view change |

- **Uncertified batches.** A request that completed on the fast path may have no certificate. Requiring `f + 1` holders would lose it when
  one correct log is left, and believing one holder would let a liar trade for anyone. So a batch with fewer holders must pass what
  a backup checks in a proposal, and is named. If one correct firm and two liars hold different valid batches, no rule can
  decide, because the primary's signed order is not logged. The report names the fork.
- **Lift one fence or all.** The old procedure lifted as few as possible. With a salvaged batch that is wrong: the reports of two lagging
  replicas, two liars and one recovered replica contain it once, and rule V3 needs three. Every replica now adopts the plan,
  unfenced ones too, unless they hold other votes of the same view.
- **No certificate.** The archive keeps commit proofs only, and a report needs a certificate. Letting reports carry commit proofs would
  change the safety rules for one rare case. Signing a vote in every salvage file would fail whenever the firms' histories end at different
  batches. A second round, in which the firms endorse the common plan, needs neither.
- **One batch damaged on every disk.** A small checkpoint is one chunk, so "a flipped bit in each" leaves no intact copy. A byte-wise
  majority of the copies restores it, and the digest checks the result.

## Tests

`KESTREL_SALVAGE_SEEDS=1200 cargo test -p kestrel-storage random_damage` cuts the power of seven simulated replicas under load, damages
all logs, adds up to seven flips, truncations and unreadable sectors per disk, wipes up to two disks and recovers. The simulator's
checkers then judge the restarted cluster. All 1,200 seeds pass. The first seeds found that a new log reused a retired segment with
an unreadable sector, so the start failed for ever. Retired segments are now moved aside with the log.

Four real replicas were killed after 272 million requests, with a pruned archive. Every checkpoint got a flipped bit in its first chunk, and
two logs were damaged. On a shared machine, `data salvage` took 3 s and wrote 150 MB, and `data recover` took 12 s and 280 MB of memory. The
next position equalled the count of completed requests.
