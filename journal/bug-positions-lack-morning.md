# A day's positions lacked the trades before a break

- **Found by:** a model that tested the trade record.
- **Symptom:** After a change of hours closed the venue until 13:00, and a prune ran in that break, the positions had 7 of 107 shares.
- **Cause:** "Closed, with this trading date" was taken to mean that the day had not traded.
- **Fix:** The coverage check reads the last opened trading date from the book. Where the state is of earlier rules and does not say, it refuses.
- **Test:** `positions_after_a_closed_phase_are_refused_only_if_the_day_has_traded_before_it`. It fails without the fix.
- **Cost:** The snapshot gains that date under rules version 4. For older history, a day's positions need the logs from the previous close.

Demanding a start on an earlier trading date needs no state, but refuses every daily series that is exported after the close.
