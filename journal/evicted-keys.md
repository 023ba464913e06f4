# Proofs of evicted keys (D6)

## Problem

After three evictions, two faulty members hold five keys of configuration 0. One salvage file with their checkpoint made an
intact replica adopt 1,037 forged batches in place of its 173. Backfill, archive repair, the catch-up of a new member, restore,
signed logs and receipts accepted such proofs too. A forged second configuration 1 in a salvage file blocked every recovery.

## Options

| Option | Result |
|---|---|
| Accept only the latest configuration | No earlier history verifies, and a recovery during a change loses final batches |
| Sign the sequence of the change into the configuration | Changes four stored formats, does nothing for the changes that 0.2.0 has made, and still accepts a shorter forged history. Not built |
| Count the signers that are still members, and confirm the rest by the hash chain | Chosen. No format changes |

A proof with over `f` current signers has a correct one. That suffices for a checkpoint. A correct replica's local commit can
be on an abandoned branch, so the two places that write history are stricter: a salvage follows the hash chain backwards from
the latest configuration, and a backfill needs `f + 1` peers once any signer is gone.

Rejected on paper: counting the salvage files that hold a batch (correct logs hold abandoned batches too), and fetching
backwards (one archive file per answer).

## Costs and limits

- A true log, receipt or backup with at most `f` current signers cannot be told from a forged one, and is refused by itself.
- A receipt, or the end of a log, with between `f + 1` and `2f` current signers is accepted. It could be of an abandoned branch.
- A backfill reads the history before an eviction from `f + 1` peers.

Wrong guess: a new member seemed to fetch before it knew the whole chain. Rule R1 already refuses those answers, so the gate
that was written for it is gone.

| Where | Test |
|---|---|
| Salvage, restore | `kestrel-storage`: `salvage::evicted_keys::` |
| Backfill, repair | `kestrel-storage`: `evicted_keys::` |
| Catch-up, state transfer | `kestrel-lab`: `evicted_keys::` |
| Logs, receipts | `kestrel-audit`: `evicted_keys::` |

## A restarted gateway or relay (D10)

Both ran as an unprivileged user, in a mount namespace with the writable paths, modes and umask of their systemd units, but without
systemd itself. Three of seven members were replaced, and all processes were killed. The two then restarted against copies of five
earlier replicas, three of them with evicted keys.

| Units | Stored configurations | After the restart |
|---|---|---|
| Those in `deploy/` | 3 each | Neither became ready |
| Those of 0.2.0, with the new binary | None | Both became ready, and the gateway acquired its lease from the evicted keys |

Any read-only directory had the second result, with only a warning. Both now refuse to start there
(`relay_and_gateway_do_not_start_if_they_could_not_store_an_eviction`). A library client or a command still only warns.
