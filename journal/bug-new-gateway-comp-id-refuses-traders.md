# A new `comp_id` of the gateway at the upgrade refuses traders (open)

- **Found by:** A model that tested salvages and the upgrade.
- **Symptom:** If the first start after 0.3.0 has another top-level `comp_id`, a trader with an open order cannot log on.
- **Cause:** The [fix for a reassigned id](bug-id-reassigned-at-the-upgrade.md) takes a new session name for a new trader. The name hashes both
  CompIDs, and a state of 0.3.0 has only the position of its claim, so the gateway cannot tell which of them has changed.
- **Fix:** None. The earlier fix stays, because without it another trader gets the fills. The error now gives the remedy: start once with the
  previous `comp_id`.
- **Test:** `known_issue_new_gateway_comp_id_at_the_upgrade_refuses_traders_with_orders`.
