# The gateway's directory, note and lease

## Problem

The directory, the state in the cluster and the lease could disagree. The worst case was a copy of the directory that was younger than
the lease's latest revision: it passed as the owner, reused MsgSeqNums, and the trader discarded the fills that had them.

## Where MsgSeqNums are reserved

A power loss and a copy that is one record old leave the same bytes, so the fix cannot be local.

| Option | Verdict |
|---|---|
| Recognize a copy by its inode or its creation time | A restored volume snapshot keeps both |
| Publish the journal's revision before each output | A sync and a cluster round trip in series before every report of a quiet session, and no heartbeat without a quorum |
| Reserve exactly the needed numbers in the cluster, and send heartbeats unreserved | No gap after a kill, but a round trip before each passive fill, and an outage before the copy's restoration still reuses numbers |
| **Reserve 20,000 numbers ahead in the session's note** | One write for 10,000 messages. It replaces the reservation on disk with its rate estimate, and no report waits for a sync |

These were judged by reasoning, not built. The price: every crash leaves a gap and flags the recovered reports, and a restarted gateway
answers no Logon without a quorum. A gateway that sends heartbeats in an outage cannot avoid either. A clean stop gives the numbers back.

The note also holds the decisions that leave no event: resets, the sequence's day, and the time of the latest temporary refusal. Output waits
for them, but for at most 1 s unless it is a refusal. A suspended key refuses requests and can write nothing. A reinstatement adds 1
to each session's epoch, so the note has the control session's epoch, and a jump of more than 1 after a crash counts as lost refusals.

## Other decisions

- **A paused gateway.** A timeout cannot stop its reports, because a clock may stand still. Each term begins with a marker in the stream, and
  flags everything before its recovery. The earlier holder stops at that marker, so no event is unflagged in both.
- **A replaced key.** Its lease names the successor. If the standby has taken over first, the move is refused. Forcing it would lose the
  standby's unsent reports.
- **A hung sync.** After 5 s the gateway becomes a silent candidate. The replicas' 1 s would log traders out, and cancel their orders, for
  a slow disk that delays no report.
- **A reused ClOrdID.** TransactTime alone cannot date a resend, because some engines renew it. Other terms than the earlier order's prove
  that it is another order. A state that knows the earlier use has also seen every later event, even after a takeover.

## The simulation

A run is 60 s of 15 kinds of fault around midnight, and 30 s of healing. After the scripted tests had passed, it found:

| Fault | Seeds |
|---|---|
| A standby's old directory blocked its restart with the new key | 8 of 100 |
| The trading date lagged midnight by up to 1 s, which began a second new day | 1 of 900 |
| A resumed gateway was ready on a buffered result, and answered a Logon of its successor's sequence | 2 of 3,000 |
| A refusal at a limit left without its note, and a copy of the directory executed the request | 1 of 3,000 |
| The same for a refusal in a suspension | Most of 46 failures in about 1,700 |
| A marker's event overtook the result with the venue's day, so yesterday's order answered | 1 of 1,800 |
| A key change in the first moments of a takeover skipped the old key's events | 1 of 4,800 |
| Only refusals at a limit were exempt from the 1 s timeout, so another one left in an outage and executed later | 1 of 10,000 |
| A copy that had already skipped its numbers passed as cleanly stopped when its key was revoked | 1 of 10,000 |

With the old logic restored by `mutants/gateway-*`, it fails in 1, 68, 46, 15, 21 and 92 of 144 seeds for D11 to D16. The first guess for the
second row was a cached second in the check of the day. That was a fault too, but not this one.

## What neither the directory nor a note records

Each of these gave a wrong answer in a test of `tests/trading/unrecorded.rs`. Only the chosen options were built.

**A refusal while a limit refuses the notes too.** It left unrecorded, and a restored copy executed the retransmission.

| Option | Verdict |
|---|---|
| Hold it until the note is stored | Heartbeats and the reports of cancels wait behind it for as long as the limit lasts |
| Exempt notes from limits | Changes the rules, and a note still waits behind a refused read |
| **Hold it until the control session has been reopened** | No limit refuses that, and its epoch is the record that a suspension already uses |

The same test found three more faults. A move to another key ignored the epoch. A session whose first note exceeded the tag quota trusted
its directory; it now counts its refusals as lost at each start. The retry delay at a limit grew to 10 s, which counted as an outage and
stopped the answers; it is now at most 1 s.

**A Logon at a deposed gateway.** It accepted exactly the next MsgSeqNum, which the successor's sequence reaches too. No number proves
which sequence a Logon belongs to, and an accepted reset only moves the ambiguity to the successor. So that test is removed, and no Logon
is accepted once `takeover_seconds` have passed without a renewal. The price: a trader who reconnects in a long outage gets no 340=1.

**An empty directory under a new key.** It entered the resend of an order that the old key's gateway had executed. A state now vouches only
for originals from its session's first Logon on, by TransactTime and OrigSendingTime. Refusing every unknown PossResend would break FIX 4.4's
matrix for it.

With these changes the simulation passed 2,000 further seeds, and 800 in a trial whose refusals also hit up to 39 control operations.

That gateway still became active, until `gateway-ownership.md`. Left open: a session without a note can reuse MsgSeqNums after the restoration of a cleanly stopped copy.

## Slow calls

Release build without LTO, on 32 cores with a load of 30 to 50; single runs.

| Call | Time |
|---|---|
| Planned failover, from SIGTERM to the standby's first report | 0.14 s; 1.3 s with 5,000 sessions; 1.8 and 2.6 s with 200,000 resting orders in one session |
| 40 orders of another trader after a ResendRequest for 200,000 reports | Median 4.8 ms and worst 10.5, against 4.3 and 14.2 before it |
| 5,000 simultaneous logons | 1.3 s, none closed |

In those failovers the standby refused 4 to 32 connections, which were retried every 20 ms, before it had read the released lease. A real engine
waits much longer. So a Logon now makes a standby read the lease, and waits for up to 0.5 s. My first version counted the shortened intervals as
silence, so a waiting Logon stopped the takeover for good. Now only the periodic reads count.

Left open: of the 1.65 s of a takeover with 200,000 orders, the listing takes 1.1 s in about 200 round trips, storing it 0.2 s, and the replay of
the ClOrdIDs 0.35 s. The other sessions wait for it. A standby that follows the events would avoid all three.

| Row | Tests, in `kestrel-gateway/tests/trading` |
|---|---|
| D11 | `resumed_gateway_reports_nothing_that_follows_the_takeover`, `deposed_gateway_without_a_quorum_answers_no_logon_of_the_standbys_sequence` |
| D12 | `copy_of_any_age_reuses_no_number_and_flags_the_repeated_fills`, `copy_from_before_*`, `restarted_gateway_answers_no_logon_before_it_has_read_the_cluster` |
| D13 | `finished_order_of_an_earlier_day_answers_only_by_its_order_id`, `order_of_an_earlier_day_does_not_answer_*`, `takeover_keeps_the_day_of_a_session_with_a_schedule` |
| D14 | `used_number_is_too_low_once_the_sequence_has_continued_into_a_new_day`, `trading_date_that_lags_midnight_does_not_begin_a_second_day` |
| D15 | `standby_of_a_replaced_key_does_not_take_over`, `key_is_not_replaced_after_its_standby_has_taken_over`, `key_change_at_any_step_of_a_takeover_loses_no_fill` |
| D16 | `request_that_was_rejected_for_its_age_does_not_execute_as_a_resend`, `request_that_was_refused_at_a_limit_*` |
| D20 | `order_that_may_have_executed_is_never_reported_as_rejected` |
| C, planned failover | `standby_accepts_a_logon_that_precedes_its_next_read_of_the_released_lease` |
| E3 | `gateway_with_a_hung_sync_logs_out_and_leaves_the_lease_to_its_standby`, `gateway_without_a_standby_continues_when_its_sync_returns` |
