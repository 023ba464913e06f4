# A gateway of 0.2.0 owns no CompIDs

- **Found by:** The model that built it.
- **Symptom:** Until such a gateway starts under a later release, another key can serve its trader, and a resend with renewed times executes again.
- **Cause:** That release stored its CompIDs only in its configuration.
- **Open:** The other gateway sees exactly what it would see for a new trader: the cluster has no record of the CompIDs, a key cannot read another
  key's events, and the resend has current times. It could only refuse every unknown resend of every session, which the manual promises to enter.
- **Test:** `known_issue_gateway_that_has_claimed_no_name_does_not_keep_its_trader_from_another_key`.
