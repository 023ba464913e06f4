# A later opening frees the morning's ClOrdIDs

- **Found by:** A model that followed the manual as a user.
- **Symptom:** After five firms moved the opening to 10:00, an order that had filled at 09:59 was unknown, and its ClOrdID was accepted again.
- **Cause:** The day's start was computed from the current schedule.
- **Fix:** The book keeps the first opening of the latest trading date, and the gateway reads it with `GetFirstOpening`. The session and its note
  keep it too.
- **Failed attempt:** Keeping only the first opening that a gateway had seen. That missed a day on which no gateway ran before the change.
- **Tests:** `later_opening_of_the_same_trading_date_frees_no_name`, `later_opening_frees_no_name_although_no_gateway_has_seen_the_first`.
- **Cost:** Gateway state version 5, one more operation in rules version 4, and one more read each second. The book does not know of a change of
  hours that preceded the upgrade on the same day. An order with fills from before the new opening then gets 380=0.
