# A reassigned session id exposes the previous trader's orders

- **Found by:** A model that checked the fixes of the gateway.
- **Symptom:** By reading, the new trader could request the previous one's finished orders and sent reports.
- **Cause:** The first fix for reused ids only delayed the change of trader.
- **Fix:** The change resets the sequences and frees the ClOrdIDs, and earlier OrderIDs find nothing.
- **Test:** `id_of_a_removed_session_serves_no_other_trader_until_its_reports_are_confirmed`.
- **Cost:** On that day, an unknown ClOrdID gets 380=0.
