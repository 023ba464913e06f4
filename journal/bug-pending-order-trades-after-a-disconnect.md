# A pending order trades after its disconnect

- **Found by:** A model that tested the gateway.
- **Symptom:** With `cancel_on_disconnect`, a restarted gateway entered the order of a trader who had left during an outage, and it filled.
- **Cause:** The disconnect only queued a mass cancel behind the pending requests.
- **Fix:** Orders and replaces ahead of a mass cancel of the gateway itself are rejected instead of submitted. During an outage, those in flight are
  voided. One that a replica already holds can still execute before the cancel.
- **Test:** `restart_with_cancel_on_disconnect_enters_no_pending_order_or_replace`,
  `order_of_a_connection_that_ends_in_an_outage_does_not_trade_when_the_cluster_returns`.
