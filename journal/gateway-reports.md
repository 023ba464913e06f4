# Drop copies, revoked keys and shared keys

## A copy must not depend on what its session has seen (D21)

The drop copy rebuilt each order from the copied requests. An order from before the session, or before the 500,000 events that a
takeover replays, was guessed from its fill.

| Option | Result |
|---|---|
| List the firm's orders at the start | Needs a read of other clients' orders, and a listing is newer than the replayed events |
| Copy each `OrderUpdate` | Covers only tagged orders. The gateway could not tell whether an update follows a copied fill, because events of rules version 2 stay in the stream |
| Append the order to `DropCopy` | `Execution` ends in optional fields, so nothing can follow it |
| **Emit `CopiedOrder` before each change** | No version test in the gateway, and existing readers see the same copies. It costs one more event for each maker fill, cancel and replace, in firms with a drop copy |

The book has no OrderID or notional for an untagged order, and storing them would cost every order on the matching path. For such an
order with unseen fills, the copy has AvgPx 0 instead of a guess.

Unread copies: pausing the stream would deadlock a restart, because the recovery's marker is behind the backlog and the session sends
nothing before it. So the session stores a cursor, skips events, and rewinds the stream when half of its queue has left.

## The last fills of a revoked key (D18)

Letting the revoked key read up to its revocation would give a thief its whole retained history. Redirecting events at the revocation
misses the fills that precede it. So the firm names a successor, which subscribes to the revoked key's retained events. Without one
the gateway refuses to start, because starting discards the cursor and makes the loss permanent.

## Two gateways of 0.1.0 with one key (D19)

- **Merged.** The second gateway's ClOrdIDs exist only in its directory. A setting that names it would leave the documented step losing
  data, so the gateway looks beside its own directory, and refuses a used session whose state it cannot find. A session's note in the
  cluster tells whether a found state is stale.
- **Own key.** The ordinary change of key takes the old lease, which stops the first gateway, and cancels the orders. Entering them
  again would lose their priority and CumQty. `TransferOrder` moves one order. The old key consents with a note, whose key includes
  the firm, so the operation needs no new state.
- My first version made the conversion durable before the transfer. A refused transfer, followed by a start with the old key, would
  have discarded that state as stale. Now nothing is written until both have succeeded, and a conversion under the same key acquires
  the lease first.

## The tests of D18 and D19 without their fixes

| Run | Result |
|---|---|
| D18's input, on the binary of 30394c2 | `150=3 14=0` for an order of which 60 had filled |
| `move_to_client` without its arm for a revoked key | `successor_reports_the_last_fills_once_the_old_orders_are_canceled` fails, because the gateway starts. `successor_flags_the_fills_that_a_standby_of_the_revoked_key_has_reported` gets a News message instead of the fill. `gateway_moves_to_a_replacement_key` had not ended after 90 s |
| D19's merge, from the binary of 0cd7bdb to that of 30394c2 | Neither fill of the second gateway's order arrives, and its cancel gets "unknown OrigClOrdID" while 70 rest |
| The conversion without `read_sibling_states` and `check_sessions_are_unused` | `second_gateway_of_a_key_is_refused_and_can_be_merged_later` fails. `gateways_that_shared_a_key_are_merged_once_both_directories_are_present` had not ended after 90 s |

With the fixes, all of the gateway's process tests together take 29 s.

## Status at a Logon (D22)

Sending every symbol at every Logon costs sessions times symbols, and shifts the MsgSeqNums that existing tests and traders see. Each
session instead stores the subjects that it has been told are halted. Only a session whose state was lost gets every listed symbol.
In a book that accepts any symbol, that omits a resumed symbol without orders.

## Logons and resends

A connection is anonymous until the main thread has handled its Logon, and 1,024 were allowed. The limit now grows by the number of
sessions: 5,000 of 5,000 logged on. A resend writes 256 messages a round. During a resend of 200,000, another trader's order took
0.01 s instead of the recorded 0.2 s (one run, test profile, loaded machine).

| Row | Tests |
|---|---|
| D17 | `market_order_executes_only_before_its_expiry` |
| D18 | `trading/revocation.rs`, `gateway_moves_to_a_replacement_key`, `only_the_named_successor_reads_the_events_of_a_revoked_key` |
| D19, state version 3 | `commands/gateway/upgrade_directories.rs`, `book/transfers.rs` |
| D21 | `trading/copy_fidelity.rs`, `drop_copy_that_changes_its_key_sends_each_copy_once` |
| D22, resend | `trading/venue_reports.rs` |
| Logons, time zone | `commands/gateway/logons.rs` |
| Alerts | `deploy/alerts.test.yml` |
