# A new `comp_id` of the gateway at the upgrade refuses traders

- **Found by:** A model that tested salvages and the upgrade.
- **Symptom:** If the first start after 0.3.0 had another top-level `comp_id`, a trader with an open order could not log on.
- **Cause:** A name hashes both CompIDs, so the [fix for a reassigned id](bug-id-reassigned-at-the-upgrade.md) took a new name for a new trader.
- **Fix:** The gateway also [looks up](bug-renumbered-trader-gets-other-fills.md) each trader's name under the default `comp_id`.
- **Test:** `new_gateway_comp_id_at_the_upgrade_keeps_the_traders_and_their_orders`.
- **Open:** If the previous `comp_id` was not the default, nothing stores it. The state and the cluster then look as if the trader had changed, so it
  is refused while the session has an order or an unconfirmed report. Nothing is claimed or lost, and the log gives the remedy:
  `known_issue_gateway_comp_id_that_was_not_the_default_cannot_change_at_the_upgrade`.
