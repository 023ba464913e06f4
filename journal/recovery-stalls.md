# Stalls after a move, an outage and a replacement (E7, E8, E11)

## A move (E7)

Everyone dialed the new address at once, and the replica listened there only after a restart. Refusing the approval would not cover replicas that
fail afterwards, or approvals that race. So dialers try every address that the key has had, latest first, and a move needs no refusal.

## The view timer (E8)

The timer doubled up to 51 s, and shrank only with progress. A fixed low limit would let no view change finish on slow disks. So doublings past
1.6 s count only as far as eight syncs, whose duration the heartbeats report. A primary that is down gets a quarter of the timer.

| First request after nine failed views, simulated | Delay |
|---|---|
| Before, four replicas, dead primary | 9.0 s |
| First attempt, two primaries that send only heartbeats | 4.9 s: the censorship timeout was still twice the limit |
| Now, `f` dead primaries in a row | under 1.2 s |
| Now, `f` primaries that send only heartbeats | under 4 s |

A liar that reports slow syncs adds at most 2 s to the limit.

## A new member at saturation (E11)

It executes no faster than the others, so its lag did not shrink. Tying the primary to its progress would let a liar set the rate, and long
pauses look like stalls to the backups; neither was built. The primary measures its saturated batch interval for 0.2 s of each second, and then
uses 1.5 times it, below the lateness limit.

One run each, on nine cores of a loaded machine whose load varied, with 1,500,000 requests/s offered. Only the simulated test isolates the change.

| Build | Lag after the state transfer | From then until it votes | Peak MiB: new member, replica 0 |
|---|---|---|---|
| 0.2.0 | about 2,200 batches | 64 s | 1,974 and 1,666 |
| With R4 | about 300 | 2 s | 1,663 and 1,558 |
| With R4, member paused for 5 s | about 2,100 | 8 s | 1,462 and 1,209, before the backlog drained |

### Its memory

Twelve cores of a loaded machine, 1,500,000 requests/s offered. The member starts with an empty disk and is later paused for 5 s. One run each.

| Build | Peak MiB: member, the others | Member over their median, 3 s after its second transfer |
|---|---|---|
| Before | 1,683 and 1,505 to 1,590 | +335 |
| Queues of the ledger and the archive at 64 and 32 MiB instead of 128 each | 1,661 and 1,498 to 1,535 | +426 |
| **Also free each engine before restoring it, and return its pages to the kernel** | 1,059 and 1,243 to 1,281 | -152 |

The queues were the wrong guess here; their lower limits stay, for a machine on which the ledger is the slowest thread. A member that falls behind again transfers a second checkpoint,
and held the old engine beside the new one. The allocator then kept the old pages in the prefault thread's arena.

The rest is replicated state, and the same at every replica: the engines' huge pages grew from 412 to 1,168 MiB. By reading, the load generator does not repeat a refused cancel, so the book grows under
overload. At 1,370,000 of 1,500,000 requests/s on 32 cores, before these changes, they stayed at 470 MiB, and the member peaked at 681 MiB and the others at 827 to 1,028.
On the twelve cores the member did not catch up before the load ended.

## Tests that were too weak or wrong

- `NoEquivocation` compared a vote only with the highest certifiable history. In the failing seed the primary had equivocated again past the
  certificate that the replica followed. That seed passes on 0.2.0 with the corrected checker.
- `late_certificate_of_a_prefix_...` failed with its 5 ms limit restored, because the certificate waited for a shared sync. That wait now ends 4 ms after the vote.
- `log_stops_growing_...` failed as first written: the pool grows once, from four segments to five, which is exactly its limit of 5/4. It now
  requires at most five small segments, every 50 ms of the original 5 s.
- The first round of `lying_client_is_refused_...` had no hung sync. Its new seed has all four faults there, and the test counts them.
- `view_change_attacks` and `clocks` now set `acknowledgement_delay`. A second reader found them as strict as in 0.2.0: the first sets the 10 s that were then the default, the second's script
  ends after 6 s under either value, and both keep every assertion and add one.

| Row | Test |
|---|---|
| E7 | `moved_replicas_keep_the_quorum_until_they_restart_and_a_move_can_be_undone` |
| E8 | `view_timer::service_returns_soon_after_a_long_period_with_too_many_faults` |
| E11 | `saturation::new_member_joins_a_saturated_cluster`, `replaced_state_is_freed_before_the_snapshot_is_restored_and_answers_retries` |
| C | `promise_checker_accepts_a_vote_that_follows_a_certificate_below_the_highest`, `repeated_power_losses_lose_nothing` |
