# Interrupted calls, lost leases and labels

Only the chosen designs were built; the others were rejected by reasoning.

## D23: a signal lost 4,100 fills

Python decoded an update after the native module had consumed it. Results and depth updates had the same gap.
Decoding in Rust is not enough, because CPython runs signal handlers after every call of a native method and drops its value. It runs none
after an attribute load or a return between Python frames. So the native call builds the final object, runs the handlers, commits, and is read
as a property. Converted events are kept, or a signal every 0.3 ms would restart a long update for ever.

The built-in `next` is such a call in the program's own frame: the handler runs after the library has returned, with the event on the
caller's stack. On CPython 3.11.7 with a signal every 0.3 ms, `append(next(iterator))` on the built-in
`iter(range(3_000_000))` lost 634 values in 765 interruptions, and a `for` loop lost none in 604. Returning an event again when its reference
count shows that it was dropped would repeat every event that a caller skips or only reads.

The conclusion that no library can prevent this was wrong. That event is deallocated while an exception is pending whose traceback
points at the very instruction that read it, which never holds for an event that the caller has received. So the event carries a
native object that checks this on deallocation, and makes the event unread. With signals in the caller's frame too, `append(next(stream))`
lost 10 of 3,000 fills before, and none after (`test_signals_in_the_callers_frame_lose_no_event`).

An exception inside asyncio's `call_soon` is beyond the library's reach. It left the task unscheduled in 9 of 48 runs of a test that raised there too.

## D4 and D5: leases

| The renewals' session | Verdict |
|---|---|
| The protected one | Takes request numbers from the orders, and waits behind them |
| A random id per process | Each crash leaves a session in the firm's quota |
| **The protected id plus a constant** | Chosen. Only two holders of the same lease collide, and the first is told |

A renewal after a lapse armed the lease again silently. The client cannot infer the lapse from its own clock, since outages do not count
against a lease. A new operation would have changed which bytes count as a cancellation under released rules, so rules version 3 has a new result instead.
A dropped arming disarms; a dropped ending, close or mass cancel finishes; a dropped read discards its result, which used to block the session's window.

## D24: labels

The book cannot read encrypted labels, and only the session's one process adds orders to it. So the client keeps a superset of the resting labels.

| On a possible duplicate | Verdict |
|---|---|
| Send the order under the earlier order's id, which the book refuses while that rests | No wait, but it fails with an explicit `client_order_id` |
| A new operation that names the ids which must not rest | Every reader of tagged operations changes, and the index still needs loading and pruning |
| Read the book inside `submit` | Blocks an event loop |
| **Number the request, and defer it while a task reads the book in another session** | Chosen. The same mechanism loads and prunes the index |

An execution gets its labels from the other events of its batch, so no event format changes.

| Row | Test |
|---|---|
| D4 | `dropped_arming_and_dropped_ending_leave_no_lease`, `test_canceled_mass_cancel_finishes_and_canceled_reads_do_not_fill_the_window` |
| D4, D5 | `test_only_the_lease_of_a_paused_process_lapses_and_that_process_is_told` |
| D5 | `test_lost_lease_refuses_orders_until_it_is_armed_again`, `lease_that_another_request_ends_is_reported_and_armed_again`, `full_backlog_refuses_no_request_of_a_lease` |
| D23 | `python/tests/test_interruptions.py` |
| D24, C | `python/tests/test_labels.py`, `test_read_returns_events_or_times_out` |

## Two wrong choices that an independent check found

- **Round offsets.** They were 2,100,000,000 for renewals and 2,200,000,000 for lookups. A duplicate label in session 100,000,000 then
  closed the renewals of session 200,000,000, whose orders were canceled. No mapping of 32-bit ids is free of collisions, so the offsets
  are now multiples of 2^32 divided by the golden ratio. Test: `label_lookups_end_no_lease_among_sessions_with_round_ids`.
- **An arming replaced the earlier lease when it began.** If it was then canceled, a session with a lost lease accepted orders again,
  without protection. It now replaces that lease when it has succeeded. Test: `dropped_arming_keeps_the_earlier_lease_and_its_loss`.

## The Rust tests without their fixes

Each fix was disabled by itself in one build, in which all nine tests otherwise passed.

| Row | Disabled fix | Failing test |
|---|---|---|
| D3 | A new candidate keeps the earlier ones | `slow_direct_handshakes_finish_*`, `client_without_direct_access_finds_*`: no completion |
| D3 | The limit on handshakes per round | `driver_with_many_keys_spreads_its_handshakes`: 640 in one poll |
| D3 | Only one key probes a relay | `keys_of_one_driver_share_*`: 256 dials |
| D3 | Shared direct links | `keys_of_one_driver_share_*`: 1 of 128 sessions opened |
| D4 | A dropped arming disarms | `dropped_arming_and_dropped_ending_leave_no_lease` |
| D4 | An ending is sent before its first poll | The same |
| D4 | An arming replaces a lease only on success | `dropped_arming_keeps_the_earlier_lease_and_its_loss` |
| D5 | A lapse is reported | `lease_that_another_request_ends_is_reported_and_armed_again` |
| D5 | A lost lease refuses orders | The same, and `dropped_arming_keeps_*` |
| D5 | Renewals ignore the backlog limit | `full_backlog_refuses_no_request_of_a_lease` |
| D5 | One renewal session per lease; offsets that are not round | `label_lookups_end_no_lease_among_sessions_with_round_ids`, for each |
