# Configurations

## Problem

A hacked replica kept its keys, its vote and its turn as primary for ever, so each incident used up one of the two tolerated
faults. Limits were frozen too, because the cluster id hashes them. The firms need to change both without losing a completed
request, without stopping the market, and without slowing the healthy path.

## The switch

| Option | Outcome |
|---|---|
| A closing batch. Once the approval is final, the primary proposes a batch with its proof, and no request follows it | Designed, not built. It needs a timer against a primary that withholds it, a rule for what a view change may append after it, a new start for the new configuration, and trading stops from the closing batch until then |
| Swap the key whenever each replica sees the approval as final, in the same view | Rejected on paper. A certificate with the old key's signature is valid to some replicas and not to others, and a view change must accept it |
| **A view change.** Configuration `c` owns the views from `c` x 10^12. The quorum's signatures of the next configuration are the timeout certificate of its first view | Built |

The third follows from one observation: a seat that changes keys between two views is a replica that has lost its disk,
and the protocol already handles that. So there is no new rule for the start history, for speculation, or for a replica that
was down. The signatures are about final state, so no primary can withhold them. The view in each signed statement selects the
keys, so the log, the archive, certificates and commit proofs keep their formats.

Its cost: the change needs `2f + 1` active replicas among the other `3f` seats. A closing batch would not have avoided that,
because a new member with an empty disk cannot tell that it has never voted, and must be fenced as well. `firm approve member`
checks the condition, because a change that violates it stalls the cluster until a replica returns.

## What the design review found

| Hazard | Remedy |
|---|---|
| The rejoin rule assumes that a replica is at most one view ahead of a quorum. The jump to a new configuration breaks that: a replica can report there, lose its disk, rejoin in the old configuration and complete requests that its report lacks | First idea: peers that have signed the change refuse to count for a rejoin. That needs a new durable record. Chosen: the rejoining replica looks for the approval in its own certified history, which must hold it. The model check finds the violation without this rule |
| Keys that were evicted one by one add up to a quorum of an old configuration. They can then forge a checkpoint proof that stops every replica as diverged, or a commit proof that keeps a restarted one catching up for ever | Proofs of an earlier configuration do not count once a later one has started in the final history. That start forces a checkpoint, so a current proof exists |
| The same rule with "latest known configuration" instead of "final history" | Rejected: a lagging replica that is needed for the first view could use no checkpoint, and none follows without that view |
| Replicas authenticate by final state, so the old firm key can still get an envelope ordered after the approval | The engine refuses that firm's requests from the approval until the new configuration starts |
| A party that has missed all seven changes can complete no handshake | The chain is served without one. It verifies itself |
| An operator gives the new key the old disk | Any change of the seat's key sets the fence |

The test that mutates peer messages found the one bug so far: a heartbeat with configuration number 2^64 - 1 overflowed a range.

## At the reference load

Seven replicas and the load on one 32-core machine that other work kept busy, so the times are only indicative. The load
was 150,000 requests/s for 60 s against 2 million resting orders. At 5 s replica 3 began to equivocate and to send wrong results. At 15 s
five firms replaced it, and at 45 s two other replicas were killed. The liar ran the production node behind a filter, so it
exited on its eviction. Only the simulator has a liar that goes on.

| Load average | Refused | Longest gap of the run | Gap at the change | The new member votes after | `verify` |
|---|---|---|---|---|---|
| 32 to 49 | 0 | 79 ms, at the two kills | Under 60 ms | 4.4 s | Passed |
| 27 to 43 | 0 | 132 ms, in the first second | Under 60 ms | 10.2 s | Passed |
| 155 to 170 | 25% | 3.4 s | The cluster was overloaded from the start | Not within 30 s | Passed |

The simulator ran 8,100 seeds with one to three changes each, without a violation.

## Limits

Only limits that execution alone reads can change. The others size messages, reports and checkpoint files, and every reader of
old data would need them per configuration. The two windows can only grow, because a client learns of a change after it.

## Link keys

The X25519 key of a replica served both Noise and the clients' MAC keys. A third public key in `cluster.toml` would have
changed the cluster id, helped new keys only, and left 79 bytes for addresses in an approval. Instead the link key derives from
the same seed and is certified in each handshake by the Ed25519 key (`IX` and `NX` for `KK` and `NK`). Existing keys gain too.
It costs one signature verification per handshake at each end that checks a replica.

## Left

- The measurement above is not yet a scenario of `kestrel-lab targets`, and `chaos` changes no members.
- A replica whose final history is still in an old configuration, such as a new member, accepts a checkpoint that a quorum
  of that configuration's keys has forged. It then stops at its first real commit proof, and needs an empty disk.
- A salvage that loses the batch with an approval leaves the state one configuration behind the chain. The next change of a
  member is then not signed, and the one after it is.
- A suspended firm's orders are canceled by the approving command, client by client, not by the approval itself.
