# One liar cut every correct primary's term to 0.2 s

**Found by.** A model that tested the cluster with lying replicas.

**How it showed.** It asked only the current primary for a rejoin, and withdrew the request before the view ended. It caused 36
resignations in 60 s, and was primary 87% of the time.

**Cause.** A replica charged only the requests that it saw at the end of a view. The budget for slowing a saturated primary also
relied on every replica seeing the request.

**Fix.** An early resignation without a known requester is charged to every replica. Resignations beyond `f` short views per cycle
share a slower budget, which keeps two liars under half of the time. Each primary grants only its own share of the slowdown. The
original case gives 5 short terms and 27%.

**Test.** `rejoin_request_that_only_the_primary_sees_is_charged_by_every_replica`,
`liars_that_keep_asking_to_rejoin_lead_less_than_half_of_the_time`.

**Cost.** While a liar drains the budgets, or after more than about 21 restarts in a row, a restarted replica waits up to 8 s for
the rotation, and a fenced one up to 24 s.

**Other attempts and limits.** Naming the requester in the primary's timeout was rejected on paper: a lying primary could name
anyone.
