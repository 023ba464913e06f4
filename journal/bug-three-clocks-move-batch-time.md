# Three wrong clocks moved batch time

**Found by.** The model that built [the clock checks](clock-checks.md), as their remaining gap.

**How it showed.** With the primary's and two backups' clocks 3.5 s ahead, a request executed at that time, although
`clock_skew_max_us` is 2 s. In a new cluster they chose the first timestamp freely.

**Cause.** A start history takes each batch that `f + 1` replicas have voted for (rule V3), and a voter compared a step of
up to 4 s only with its own clock.

**Fix.** Heartbeats carry each peer's clock. A replica proposes or votes for a timestamp only if a quorum of clocks accepts it,
so one vote of a correct replica implies a right clock. A primary without that quorum proposes a clock check instead.

**Tests.** `clocks_that_are_seconds_ahead_need_a_quorum_to_move_batch_time`, `three_wrong_clocks_do_not_choose_the_first_timestamp`,
and mutant 11f. This rule would hide mutants 11c to 11e, so their tests also run with heartbeats that show the wrong time.

**Cost.** No message and no round. A replica that has never had heartbeats of `2f` peers votes only for certified batches.

**Rejected.** A smaller unchecked step still adds to the error of the certified time. A bound from the voter's monotonic
clock needs a slack of one round of votes, and has no base after a restart.

**Open: a quorum of wrong clocks.** `known_issue_quorum_of_wrong_clocks_expires_day_orders`. Take five replicas that restart
while the other two are down. In one execution a day has passed, and in the other their clocks are a day ahead. Every input of every
replica is the same. The first must expire the day orders and serve, so the second does too. Refusing would stop the
cluster after every outage, and only a trusted time source outside the replicas could separate the two.
