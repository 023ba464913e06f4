# A process that died during a canceling disarming left its orders

**Found by.** A model that checked earlier fixes and the upgrade.

**How it showed.** Behind a backlog from before the arming, over 700 orders rested 15 s after the kill.

**Cause.** The cancellation after 1 s also ended the lease, and those orders lacked `needs_lease`.

**Fix.** One request, `BeginLeaseEnding`, cancels the orders and makes the book refuse all new ones of the session. The client ends that
state once the earlier requests have completed, and holds the later ones back until then. If it dies, the state lapses like a lease. An
arming also sets `needs_lease` in the orders that have not been sent.

**Test.** `order_in_flight_is_refused_if_its_process_dies_within_a_canceling_ending`,
`canceling_ending_refuses_orders_from_before_the_arming_and_keeps_a_later_one`, `arming_protects_the_orders_that_wait_for_the_window`.

**Cost.** After such a death, a process that does not arm the session has its orders refused until the lapse.

**Earlier attempt.** Arming the lease again with a second request left a gap between the two.
