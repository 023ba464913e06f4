# An order in flight trades long after its disconnect

- **Found by:** A model that tested the connectors.
- **Symptom:** With `cancel_on_disconnect`, an order filled when the replicas returned, 10 s after its trader had left.
- **Cause:** The client library kept sending it ahead of the mass cancel.
- **Fix:** After 3 s without a quorum, the gateway voids such orders and replaces. One that a replica already holds can still execute.
- **Test:** `order_of_a_connection_that_ends_in_an_outage_does_not_trade_when_the_cluster_returns`.
