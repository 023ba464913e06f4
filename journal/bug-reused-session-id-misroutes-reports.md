# A reused session id misroutes reports

- **Found by:** A model that tested the connectors.
- **Symptom:** A new trader with a removed trader's `id` got that trader's fills, and their owner never did.
- **Cause:** The state was keyed by `id` alone.
- **Fix:** The state and the note have a hash of the trader's CompID. Another trader is refused until the session has no open order and no unconfirmed
  report.
- **Test:** `id_of_a_removed_session_serves_no_other_trader_until_its_reports_are_confirmed`.
- **Cost:** A `comp_id` cannot be renamed while its orders rest, because that looks the same.
