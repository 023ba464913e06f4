# A complete day of an earlier release's history is refused (open)

- **Found by:** a model that checked the upgrades.
- **Symptom:** `--date --positions` fails for a log that begins overnight, also on the first day after an overnight upgrade.
- **Cause:** The fix for [a day that lacks its morning](bug-positions-lack-morning.md). Before rules version 4, the state of a night equals that of a break after trading.
- **Fix:** None is possible without accepting that wrong answer again. `audit extract` writes the day with the previous log.
- **Test:** `known_issue_day_of_an_earlier_release_needs_the_logs_from_the_previous_close`.
