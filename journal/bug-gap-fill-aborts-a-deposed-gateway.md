# A gap fill aborts a deposed gateway

- **Found by:** A model that tested the gateway.
- **Symptom:** A gateway that a standby had replaced aborted when a gap fill arrived.
- **Cause:** The gap fill passed as a session message, and released a stored order to an application that was not ready.
- **Fix:** While a session is not ready and has a request behind a gap, all its input waits.
- **Test:** `order_behind_a_gap_is_not_handled_by_a_deposed_gateway`.
