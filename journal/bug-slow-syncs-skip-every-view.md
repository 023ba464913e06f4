# With syncs of over 1 s, every view was skipped

**Found by.** A model that tested the core under faults.

**How it showed.** With syncs of 1.2 s at every replica, the cluster passed through 33 views in 40 s and answered nothing.

**Cause.** After 1 s a sync counts as hung, and an impaired primary is skipped. The sync of the entry into a view so disqualified
each new primary. From about 2 s, the view change also outlasted the term.

**Fix.** A primary is not skipped for a sync that takes less than twice as long as a quorum's. A term lasts at least 16 of a
quorum's syncs. That first let a primary order for longer than the promised 9 s, so a view now also ends 9 s after it has started: the syncs extend
only the view change. A request that is in flight at the end completes from the durable votes, or by its retry.

**Test.** `requests_complete_although_every_sync_counts_as_hung`, and `primary_orders_for_at_most_9_seconds_however_slow_the_disks_are`.
