# FIX gateway

## Problem

One gateway should carry 50,000 orders/s and add under 1 ms at p99. Nothing that happens to it or its disk may double an order or
lose a fill, and its memory and disk must be bounded.

## The record of an order

Release 0.1.0 kept the link between a ClOrdID and an order only on its own disk. With an empty directory it asked for a resend from 1
and executed the old orders again. Each order waited for two syncs, which added 6.9 ms at p99 at 50,000 requests/s. With syncs of
0.5 ms, no version with both can add under 1 ms.

| Option | Verdict |
|---|---|
| Replicate the gateway's journal | A second consensus system for each firm |
| Send a hash of the ClOrdID as the client order id | A rebuilt gateway could not name the order to its trader |
| Keep every ClOrdID in the book, to refuse duplicates | Unbounded replicated state until there is a trading day |
| **A tag on each order, and updates in the client's stream** | The stream alone decides what a trader is told, so every report can be produced again with the same ExecID. A result only brings a report sooner. See [order-tags.md](order-tags.md) |

Closed orders are not in the book. A rebuilt gateway learns recent ClOrdIDs from the stream, but safety does not rest on that: it
demands a sequence reset, and refuses a resend unless its original belongs to the new sequence. An engine's messages from before its
first Logon look the same, so they are refused too.

A report that was written to a socket may not have arrived. FIX acknowledges nothing, but the answer to a TestRequest proves that
everything before it was processed. That point is the session's cursor in the cluster, and a reset repeats what follows it.

## Syncs

No sync precedes an order. A report can be produced again, but its MsgSeqNum must not be used twice:

| Option | Verdict |
|---|---|
| Sync before each report | `sync_journal = true`. Nothing is repeated after a power loss |
| Skip numbers after every unclean stop | There is no safe distance without a bound on what was sent |
| **Reserve numbers durably** | A request reserves one on its way in, so the sync overlaps with the cluster's work. A busy session reserves two seconds ahead and waits for no sync. A quiet one has no gap after a kill, but its passive fills wait for a sync |

The gateway's own refusals and session messages are not in the stream, so they wait for their sync. The reservation has since
moved into the cluster: see [gateway-failover.md](gateway-failover.md).

The journal is the storage crate's record log. Instead of a snapshot, which needed a second copy of the state, a sweep logs every row
again in slices. Rows stay encoded in memory. Peak memory grew by 169 bytes for each resting order between one and two million,
against 0.9 KiB in the release. With the rows packed into pages it grew by 140 bytes.

## Two gateways

Opening a session shuts out its earlier process, so two gateways that reopen sessions would take turns. A lease with a term in every
order lets the book refuse the loser, whatever the clocks do. It has no expiry in the book: a standby counts the holder's
renewals, so an outage of the cluster causes no takeover. The price is one gateway for each key, even with disjoint sessions.

## Unread reports

Reports for an offline trader had no limit, and other clients decide how many there are: a large resting order can be filled one share
at a time. Dropping reports loses fills. Pausing the stream stalls the other traders, and then the cursor expires. Moving them to
disk moves the problem. Merging fills hides trades. The gateway cancels the session's orders at the limit instead, which loses nothing.

## Validation

The first version checked only the common fields of order messages. It accepted tags of other message types and tags that FIX 4.4
does not define, did not follow nested groups, and let a retransmission with the expected number omit OrigSendingTime. The tables now
cover the twelve served messages, and a test compares about 5,000 values and every foreign tag with QuickFIX's dictionary. It
found one omission, the values of SessionRejectReason. Many engines send extra tags, so a session can choose to ignore them.

## Profile

ClOrdIDs were first keyed by BLAKE3. Hashing and the cache misses in the name trees took about a quarter of the time. Keys that keep
the last eight bytes in order cut the main thread from 20 to between 15 and 17 us a request, for ClOrdIDs that end in a counter; random
ones still miss. The release took 14 us. The rest of the profile is flat. These are single runs on an overloaded machine, whose latencies were noise.

### Stages and instructions

The stage histograms of `/metrics` show where a request waits. At 50,000 requests/s no sync is in series with the cluster's: `sync_wait`
counted 2 to 7 outputs in runs of 500,000 to 750,000 requests, about what their Logons account for. The journal syncs up to 100
times a second beside the requests. What remains is two hand-overs between threads, and the main thread's own work with the queue in
front of it. The machine had a load of 40 to 99 on 32 cores, where the client library alone had a p50 of 3 to 17 ms and the main
thread was saturated, so the changes were measured in its instructions per request, with 60,000 requests in large rounds.

| Change | Instructions | Note |
|---|---|---|
| Before | 58,000 | 12.6 to 17.4 us of CPU on that machine |
| Rows packed into pages of neighbouring keys, instead of an allocation each | 56,400 | The allocator's share of the samples fell from 25% to 19%. The guess was that it would nearly vanish |
| Reports written without `core::fmt` | About 50,700 | From the subtotal for formatting and sending a report, which fell from 11,400 to 5,700 |
| Pages of 16 instead of 32 rows, names compared by their suffix first, and the ClOrdID read without parsing the tag | 49,300 | Measured together |

Of those, reading and validating the message take 15,600, applying the result 11,300, the client library with decryption and decoding 10,900,
the report 5,700, and submitting and the stream about 2,200 each. No function has more than 4%, apart from `memcpy` with 11%.

A round sent at most 1,024 reports of a session, and could read about 1,600 of its requests. A thread that had fallen behind therefore
produced reports faster than it sent them. The limit is now 4,096. Its gain was below the noise: saturated runs had a p50 of 0.7 to 4.5 s
before it, and 0.2 to 1.4 s after.

At 5,000 requests/s, under a tracer, 20,000 requests took 7,500 socket reads, 6,000 waits, 4,800 wake-ups, 1,700 socket writes, 660 journal
writes and 284 syncs, over all threads. The journal also wrote 14 MB/s while its segments were being created. On one machine that shares
the replicas' disk, and can lengthen their syncs. A run with `state_directory` on another disk would show by how much.

The client library, parsing and formatting have since moved to other threads ([gateway-threads.md](gateway-threads.md)).
Not tried: writing the journal only for syncs would save a system call a round, but a kill would then repeat reports.

## A cluster that loses history

`data recover` can remove batches whose events the gateway has reported. The gateway then kept orders that no longer existed, and
its cursor was ahead of the cluster, so it skipped new fills without a sign.

| Option | Verdict |
|---|---|
| React to `HistoryLost` | Only a running process gets it, and only for its own lost requests. A lost passive fill raises nothing |
| Compare positions or the lease's renewal count | Other clients' requests pass the old position within milliseconds, and the last second has no renewal |
| List all orders after every restart and outage | Exact for open orders, but about 24 s for three million, and the cursor is still ahead |
| **Subscribe at the latest applied event, and compare it** | A history loses only its end, so one event vouches for all earlier ones. It costs one marker and one subscription |

Two cases needed more. A result can be reported before its event, so an early update that remains at a marker also proves a loss. And a
subscription beyond the cluster's end is silent, so the batch of a marker's reply is compared with the cursor. The stream pauses during
an outage, or an event of the new history would replace the one to compare.

## A suspended key

Pending requests used to wait, and executed at the reinstatement, perhaps days later. A refusal does not prove that a request has not
executed, because it may answer a retransmission. A marker would prove it, but a suspended key cannot send one. The batch of the refusal
serves instead: what is still pending when the stream has passed it never executed.

## Days

A stock engine starts each day at MsgSeqNum 1 without saying so, and got "too low" on the second day.

| Option | Verdict |
|---|---|
| Reset by a timer at the day's end | A clock that is a day ahead for seconds resets a live session, and engines without a schedule break |
| Accept MsgSeqNum 1 at any time | FIX demands the Logout, which protects an engine that has lost its store |
| The venue's trading date as the day | An engine that resets at midnight is refused on Sunday and Monday, which share a trading date with Saturday |
| **A low number resets if the session's day has changed** | The day is the schedule's, or either the UTC date or the trading date |

Finished ClOrdIDs are not removed at the day's end, which would pause for 250,000 rows and forget what a resend needs. Each keeps the time
of its use, and a new request may take one from before the day's start. A first design compared order ids with a mark. A gateway without
state has no such mark, and a power loss could move it past executed orders. Expired orders are a special case, because their event falls
into the next day. A retransmission takes an old name only if that was retired in an earlier sequence.

## Cancel on disconnect

`EndSessionLease` in the gateway's own session can overtake the trader's pending orders, or hit those of the next connection. A mass cancel
in the trader's session has its exact place between them. The book's lease covers only the gateway's death.

## Halts

Reading all symbols each second takes a request for every 24. The gateway follows the public stream instead, and reads the symbols once
after its start. That costs it the decoding of all trades. The venue's phase is one small read, with each renewal of the lease.

## Drop copy

The book's copy of a fill has no ClOrdID or Account, and a copied cancel has no side, which an ExecutionReport requires. Reports without
state would have been fills without accounts, so the session keeps the firm's open orders. Left open: the orders from before its start
could be read from the cluster, if a read-only key could list its firm's orders.
