# A damaged configuration verified on the exporter's host

- **Found by:** a model that tested the operator's tools.
- **Symptom:** With one flipped bit in a signature of a log's configuration entry, `audit verify` gave status 0 for the exporter and 1 for an auditor.
- **Cause:** `Cluster::add_configuration` compared only the members of a configuration that it knew.
- **Fix:** It verifies every proof that differs from the known one. Logs, evidence, receipts and `prune --log` all use it.
- **Test:** `damaged_signature_of_a_known_configuration_is_refused`. It fails without the fix.
- **Cost:** None.
