# An id that is reassigned at the upgrade misroutes reports

- **Found by:** A model that checked the upgrade.
- **Symptom:** The first configuration after an upgrade gave a trader's `id` to another, who got the first one's fill.
- **Cause:** An older state has no hash of its trader, which counted as a match.
- **Fix:** A state of 0.3.0 has the position of its name's claim, so the first claim of another name shows a change of trader. A state of 0.2.0 or
  earlier has no record of its trader, and a name that has had another holder proves nothing. Start those once with the previous `comp_id`.
- **Test:** `id_that_gets_another_trader_at_the_upgrade_keeps_its_reports_for_the_first`.
