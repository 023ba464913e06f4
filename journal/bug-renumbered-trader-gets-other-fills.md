# A trader that moves to another's id at the upgrade gets its fills (open)

- **Found by:** A model that tested salvages and the upgrade.
- **Symptom:** The first start after 0.3.0 gave an existing trader the `id` of a removed one. It got that one's fill, and canceled its order.
- **Cause:** `is_renamed_by` notices only a name that the firm has never claimed.
- **Fix:** None, and none was built. To count every unknown previous holder as a change of trader would also refuse a trader whose name returns
  from another key, and skip the recovery that keeps its resends from executing twice. A comparison with the claims of the directory's other sessions
  would cover the reported case, but not a trader from another gateway. Start once with the previous sessions.
- **Test:** `known_issue_directory_of_state_version_4_serves_a_trader_that_had_another_id`.
