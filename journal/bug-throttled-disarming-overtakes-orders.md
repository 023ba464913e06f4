# A disarming overtakes orders that a log quota delays (open)

- **Found by:** a model that checked the last fixes of the leases.
- **Symptom:** With one unreceived result and a backlog of 7,000 orders in other sessions, the 20 orders before a disarming were rejected.
- **Cause:** The fix for a disarming that hung at a full cache takes any stall of three renewals for that. It stays, because the hang canceled resting orders.
- **Fix:** None was attempted. The session would have to know why its request is deferred.
- **Test:** `known_issue_ending_at_a_result_quota_gets_the_deferred_orders_rejected` shows the same rejection with the other quota.
