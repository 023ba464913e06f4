# Which key serves a trader

## Problem

A lease selects one gateway of a key, and only `state_directory` linked two keys. A gateway with a new key and an empty directory therefore
became active beside the old one, or in place of a stopped one, and entered a resend with renewed times a second time. So did a session whose
`id` had changed, and one that had moved to another gateway of the firm.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One lease for a firm | A firm could no longer run a gateway for each desk |
| A firm-wide lease for each pair of CompIDs, with a timeout | Does not cover a stopped gateway, whose orders still rest |
| Ownership of the cluster session id | Unrelated gateways all begin at 1, and the same trader can have two ids |
| The book refuses a repeated ClOrdID of a firm | Labels are encrypted for each key, and finished orders would have to stay in the state |
| **A session name with one holder in the firm, and no timeout** | Chosen. It is released by a key change, a revocation, or the removal of a session without orders |

A released name stays in the book, and each claim has its own position and that of the previous one. A state that knows neither position lacks a
holder's orders. It demands a reset, and answers each unknown resend with 380=0. A flag in the claim's result would not do, because that result
can be lost with the directory.

An empty directory whose sessions are all taken does not acquire the new key's lease. Otherwise a standby that gets the new key first would make
the moved directory discard its unsent reports.

## The simulation

The new fault `EarlyKeyChange` gives the standby a new key and an empty directory first. Without the fix, at least 4 of the 24 default seeds fail.

| Fresh seeds | Failures | Cause |
|---|---|---|
| 10,000 | 8 | The note lacked the time of the key change, so after a further takeover an order of the old key was "unknown" |
| | 1 | A move that failed after it had retired an unused key discarded its state, and released no name |
| 10,000 | 1 | An old copy that moved twice, the second time before it had a cursor, skipped the middle key's events |
| | 1 | The harness expected no `DiskStalled` in the step in which a hung sync ended. It now checks for an outstanding sync |
| 10,000 | 1 | An old copy that had moved took a retired lease, which is meant for a return to a key. The events that it has seen now tell the two apart |
| 10,000 | 1 | The Logouts of a suspended gateway used numbers that no note reserved, and an old copy used them again |
| 10,000 | 1 | A takeover in a key's first second published a history cursor behind the first orders |
| | 1 | A power loss took the reservation after a reset, and a revocation took the note, so a repeated fill had no flag |
| 10,000 | 0 | Seeds 7,000,000 to 7,009,999 |

Only the first eight failures had the new fault. At one or two in 10,000 seeds, a longer run may find more.

## Left open

- A gateway of 0.2.0 owns its names from its first start under 0.3.0. Until then only the times of a resend protect its orders.
- The clients of a firm share no secret, so a name is an unkeyed hash, and a rival can confirm a guessed pair.
- A name whose session is in neither the directory nor the configuration stays taken until its key is revoked, or the session is added and removed.

| Row | Tests |
|---|---|
| D15, other inputs | `kestrel-gateway/tests/trading/ownership.rs`, `kestrel-lab/tests/book/session_names.rs` |
| Old copies | `older_copy_that_moves_twice_*`, `replaced_key_is_served_again_*` |
