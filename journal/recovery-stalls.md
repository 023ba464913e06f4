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

## Tests that were too weak or wrong

- `NoEquivocation` compared a vote only with the highest certifiable history. In the failing seed the primary had equivocated again past the
  certificate that the replica followed. That seed passes on 0.2.0 with the corrected checker.
- `late_certificate_of_a_prefix_...` failed with its 5 ms limit restored, because the certificate waited for a shared sync. That wait now ends 4 ms after the vote.
- `log_stops_growing_...` failed as first written: the pool grows once, from four segments to five, which is exactly its limit of 5/4. It now
  requires at most five small segments, every 50 ms of the original 5 s.
- The first round of `lying_client_is_refused_...` had no hung sync. Its new seed has all four faults there, and the test counts them.

| Row | Test |
|---|---|
| E7 | `moved_replicas_keep_the_quorum_until_they_restart_and_a_move_can_be_undone` |
| E8 | `view_timer::service_returns_soon_after_a_long_period_with_too_many_faults` |
| E11 | `saturation::new_member_joins_a_saturated_cluster` |
| C | `promise_checker_accepts_a_vote_that_follows_a_certificate_below_the_highest`, `repeated_power_losses_lose_nothing` |
