# Under a result quota, a disarming waited for its own caller

**Found by.** A model that checked earlier fixes and the upgrade.

**How it showed.** With `cached_results=1024` and 2,000 unreceived orders, it timed out, and the lease lapsed.

**Cause.** The ending waited for the session's earlier orders, which the book would otherwise refuse for `needs_lease`. They waited for the
application.

**Fix.** An ending that keeps the orders does not wait. `BeginLeaseEnding` leaves a lease that admits those orders and whose lapse cancels
nothing, and the client removes it after they have completed. An ending that cancels returns with its cancellation.

**Test.** `ending_at_a_result_quota_returns_and_gets_no_deferred_order_refused`,
`arming_does_not_wait_for_the_orders_of_an_ending_that_keeps_them`, `lapse_after_an_ending_that_keeps_the_orders_cancels_none`.

The earlier test required that none of the 2,000 orders be rejected at all. The quota itself rejects some with `OverLimit` after 250 ms,
with or without a lease, so that result depended on the machine's speed. The new test fills the quota first, and requires that no order is
refused for the lease.

**Earlier attempt.** Proceeding after three renewals without a completion got the deferred orders rejected, [also under a log
quota](bug-throttled-disarming-overtakes-orders.md).
