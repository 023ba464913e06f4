# A process that died during a canceling disarming left its orders

**Found by.** A model that checked earlier fixes and the upgrade.

**How it showed.** Behind a backlog from before the arming, over 700 orders rested 15 s after the kill.

**Cause.** The cancellation after 1 s also ended the lease.

**Fix.** The client arms the lease again with its next request, while requests from before the arming are pending. The two requests are not atomic.

**Test.** `canceling_ending_behind_unprotected_requests_keeps_the_lease_and_refuses_orders`.

**Open.** If the process dies between them, an order from before the arming that executes later rests without a lease.
`known_issue_order_in_flight_rests_if_its_process_dies_within_a_canceling_disarming` replays those requests against the book.
It does not run the client, which has no hook between the two requests, so a fix must change its sequence too.
