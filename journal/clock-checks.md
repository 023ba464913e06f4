# Steps of time that no quorum has checked

## Problem

A start history takes every batch that `f + 1` reports contain, because it may have completed (rule V3). Three wrong clocks of
seven, or two Byzantine replicas and one wrong clock, could so put any timestamp into the final history. In the simulator a step of a day
for 100 ms expired a day order. The same holds backward, which the row did not list: a request executed at a time one day in the
past, where its maximum age, the trading hours and the date of a day order are all wrong.

## Options

| Option | Verdict |
|---|---|
| Drop the batch in the view change | Unsafe: it may have completed on the fast path |
| The engine expires nothing until the next batch confirms the step (the row's suggestion) | Built as a prototype, without clock checks. It keeps the row's day order, but the first batch after a real outage looks the same, so `request_does_not_execute_a_minute_after_its_expiry` fails: a request executes 59 s after its expiry. The record also keeps the wrong timestamp, so `three_wrong_clocks_do_not_move_batch_time` fails |
| The engine waits for `speculation_window` batches of one view | Sound, but an idle cluster needs 256 s for them. Meanwhile orders can neither trade nor expire, and the requests of those batches still execute at the wrong time |
| Backups accept a large step only in an empty batch | The view's start batch inherits its timestamp, so the engine still needs a second clock |
| **An empty batch announces the time and keeps the old timestamp; a timestamp must be near the time of the voter's certificate** | The engine, its snapshots and the reference book do not change, and every use of batch time is covered at once |

The other rejected options were not built. The first argument against the row's suggestion was that the same three replicas vote for the next batch too.
That needs a lying primary: a correct one pauses after the step (O6), and the prototype expired the order in none of 160 runs.

A step of up to twice `clock_skew_max_us` (4 s) needs no check, so an ordinary view change has no extra round. The first request after a longer outage
waits for two rounds of votes. The bound is a round trip on the slowest network on which rule F4 accepts a proposal at all.

Within those 4 s, and for a cluster's first timestamp, [the peers' heartbeats](bug-three-clocks-move-batch-time.md) confirm the time.

## Clocks that are wrong one after another

With seed 100, the primary and backups 1 and 2 ran a day ahead for 100 ms, and then the primary and backups 3 and 4. The day order expired. Backups 3 and 4
had refused the clock check but still held it, and voted for it once their own clocks were wrong, which completed its certificate.

| Rule | Successive groups | The second group is paused until its clocks are wrong |
|---|---|---|
| A refusal holds for the whole view | Not run alone | Expires (mutant 11e) |
| Two checks in a row | Expires (mutant 11d) | Not run alone |
| **Both** | Holds | Holds |

Each voter of the second check has read the new time after a quorum had read it, and has refused no check in the view. No rule that samples clocks can prove
that they were wrong at one instant: five clocks that are wrong at both of their readings, and right in between, still pass, and so do three groups whose messages are delayed to match.

| Row | Test in `simulator/clock_steps.rs` |
|---|---|
| D2, three clocks | `three_wrong_clocks_do_not_move_batch_time` |
| D2, two Byzantine replicas | `two_byzantine_replicas_and_one_wrong_clock_do_not_move_batch_time`, `backup_with_a_wrong_clock_votes_for_a_clock_check_but_not_for_its_step` |
| D2, other timings | `wrong_clocks_do_not_move_batch_time_across_a_power_loss`, `successive_groups_of_wrong_clocks_do_not_move_batch_time`, `delayed_group_of_wrong_clocks_does_not_move_batch_time` |
