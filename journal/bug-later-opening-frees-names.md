# A later opening frees the morning's ClOrdIDs

- **Found by:** A model that followed the manual as a user.
- **Symptom:** After five firms moved the opening to 10:00, an order that had filled at 09:59 was unknown.
- **Cause:** The day's start was computed from the current schedule.
- **Fix:** The session and its note keep the first opening that a gateway has seen for the trading date. If no gateway of the key ran between the
  opening and the change, the new opening still counts.
- **Test:** `later_opening_of_the_same_trading_date_frees_no_name`.
- **Cost:** Gateway state version 5.
- **Open:** In that case an order with fills gets 380=0 instead of "unknown", but its ClOrdID is accepted again, because the cluster does not serve
  the earlier opening: `known_issue_later_opening_frees_names_if_no_gateway_has_seen_the_first`. Keeping every name since the previous close would
  refuse yesterday's ClOrdIDs before each half day.
