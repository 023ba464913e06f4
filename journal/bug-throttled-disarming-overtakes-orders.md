# A disarming overtook orders that a log quota delayed

**Found by.** A model that checked the last fixes of the leases.

**How it showed.** With one unreceived result and a backlog of 7,000 orders in other sessions, the 20 orders before a disarming were
rejected.

**Cause.** The ending took any stall of three renewals for a full cache.

**Fix.** That heuristic is gone: [the book admits the orders in flight](bug-disarming-waits-at-result-quota.md), whatever has delayed them.

**Test.** `ending_at_a_result_quota_returns_and_gets_no_deferred_order_refused`.
