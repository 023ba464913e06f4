# A test stops the quorum before the gateway has recovered

- **Found by:** CI, on a loaded machine.
- **Symptom:** `killed_gateway_neither_loses_nor_doubles_an_order` waited in vain for PendingNew.
- **Cause:** All 3,000 reports can come from the process before the last kill. The test then stopped two replicas while the new gateway still needed a
  quorum to read its note, and such a gateway rightly answers nothing.
- **Fix:** The test exchanges one status request with the new process first. Its workload, limits and assertions are unchanged.
- **Test:** `killed_gateway_neither_loses_nor_doubles_an_order`.
