# Quotas, closing sessions, and a full cache

## Problem

The limits were per client, and a firm could register 1,024 clients with 524,288 sessions each. Nothing was ever freed.
A process that died with 262,144 unacknowledged results made every request of its key time out, mass cancels included.

## Quotas

They are part of a replicated configuration, with the members, the limits and the rules version. The genesis holds the
first values, and a genesis without them hashes as before. A client's quota is a cap and not a reservation: reservations
would make a firm with 1,000 keys plan each one's share, and a firm that needs them can choose caps that add up to its quota.

Both engines with seven firms' sessions and results at the standard quotas and their reserves, without the book:

| Operation bytes | Cached results | Resident | Snapshot |
|---|---|---|---|
| 25 | 3,500,000 | 850 MiB | 125 MiB |
| 110 | 3,500,000 | 1,849 MiB | 408 MiB |
| 256 | 1,649,513 | 1,475 MiB | 428 MiB |

The results were spread evenly over the sessions. Other distributions were not measured.

## Closing a session

Any replica can replay a signed `Open` and the requests after it, so forgetting a session would execute them again.

| Option | Verdict |
|---|---|
| A tombstone per session | Frees nothing |
| An expiry on each `Open` | Time can step back, and the client state machine has no wall clock |
| One highest closed epoch per client, which a new session must exceed by one | Built |

Closings can race with an `Open`, but the epoch rises at most once in two round trips, so a repeated `Open` gets through.
A client that closes sessions that fast without pause would use up its 32-bit epoch in months, and need a new key.

Request numbers continue in the same way. If they restarted at 1, a process that restarts after its firm has closed its
session would conclude that none of its stored requests has executed, and send them again.

The table fills a hole with its last session. **Wrong guess:** that only the closing request's own index matters. A
firm's `CloseSessions` can move the firm's session while it executes; the random histories found that.

## A replayed `Open`

After a failed attempt the client guessed the next epoch. That `Open` was refused, and became valid once the session had
reached the preceding epoch, so a replay ended the live session. The client now names only epoch 1 or the successor of a
reported one, with a new nonce for each attempt. Such envelopes that release 0.1.0 signed can still be replayed, once each.

## A full cache

Requests of a session execute in order, so a request that waits blocks the cancels behind it. A refusal must consume the
request's number, and so needs a cache entry itself.

| Option | Verdict |
|---|---|
| Refuse at once | A lost acknowledgement would refuse a correct client's orders |
| The client voids what is blocked | It cannot tell a cancel from an order, and voids one request per round trip |
| A second kind of `Execute` that accepts a refusal | Every reader of the log would have to know it |
| Defer for 250 ms of batch time, then refuse, in a reserve of a quarter of the limit | Built |

A session with an empty cache always gets one entry, so that no other process can use up its room for a cancel.

## Suspension

The engine holds no history, and a proof that an envelope is in a final batch takes up to 280 KB, against 256 bytes for an
operation. So each firm checks its own replica's history before it approves, and the engine only checks the signature
again. Approvals are counted per client and not per envelope, because firms may pick different envelopes. A reinstatement
advances the epochs of the client's sessions. Otherwise a request that was refused during the suspension could be replayed
days later, and execute.

## Hostile clients and replicas at the reference load

Two chaos runs with `--faults quota-flood,reply-amplification`, of 45 and 60 s (seeds 11 and 12), with up to two lying replicas in each
round. All 15.75 million requests completed at the full rate, none was refused, no replica exited, and both histories passed `verify`.
In the second run a replica held at most 673 MiB at three samples, and its logs were read: correct primaries were suspected only as
`unreachable`, in the steps by which `chaos` isolates primaries until a liar leads. `chaos` does not check that by itself.
