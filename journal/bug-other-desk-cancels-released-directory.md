# Another desk with the same session id cancels the orders in a directory of an earlier release (open)

- **Found by:** a model that checked the gateway's failovers.
- **Symptom:** The first start after the upgrade, with another key and trader, counts as a key replacement.
- **Cause:** Those directories do not name their traders.
- **Fix:** None was attempted. For 0.3.0, the session's name in the cluster could identify the trader. For earlier releases, nothing does.
- **Test:** `known_issue_other_desk_with_the_same_id_cancels_the_orders_of_a_released_directory`.
