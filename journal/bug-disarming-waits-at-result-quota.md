# Under a result quota, a disarming waited for its own caller

**Found by.** A model that checked earlier fixes and the upgrade.

**How it showed.** With `cached_results=1024` and 2,000 unreceived orders, it timed out, and the lease lapsed.

**Cause.** An earlier fix knew only the session window as a reason to wait for the application.

**Fix.** An ending that keeps the orders proceeds once a session with unreceived results has completed nothing during three renewals.
The book rejects the deferred orders. An ending that cancels the orders does so after 1 s, but its call still times out.

**Test.** `ending_does_not_wait_for_orders_that_a_result_quota_defers`. The rejections remain open:
`known_issue_ending_at_a_result_quota_gets_the_deferred_orders_rejected`. An ending that did not wait would get them rejected
with `LeaseLapsed` instead.
