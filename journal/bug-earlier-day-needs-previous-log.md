# A complete day of an earlier release's history is refused (partly fixed)

- **Found by:** a model that checked the upgrades.
- **Symptom:** `--date --positions` fails for a log that begins overnight, also on the first day after an overnight upgrade.
- **Cause:** The fix for [a day that lacks its morning](bug-positions-lack-morning.md). Before rules version 4, the state of a night equals that of a break after trading.
- **Fix:** The replay remembers a trading day that it has seen begin and not open. So a `--new` export is accepted if its checkpoint precedes the previous close.
- **Test:** `positions_of_an_earlier_release_are_written_if_the_replay_shows_the_previous_close`.
- **Open:** A replay that begins at a checkpoint of that night. `audit extract` writes the day with the previous log. `known_issue_day_of_an_earlier_release_needs_the_logs_from_the_previous_close` shows it.

Such a state has the trading date, the next opening and the time, and no date of any trade. Let one venue close at 16:00. Let another open the next trading
day at 18:00, trade, and change its hours to 09:30 to 16:00 at 20:00. At 21:00 both states say "closed, opens tomorrow at 09:30", and only the
first venue's positions are complete. That also defeats a rule by the calendar, which would accept any state from the evening before the trading date.
Accepting both is the wrong answer of release 0.3.0, so both are refused.
