# Positions without `--date` covered half of a past day

- **Found by:** a model that tested the operator's tools, by reading.
- **Symptom:** `audit extract --positions` of the first of two logs gave a net quantity of 1,000 instead of 2,000, with status 0.
- **Cause:** Only `--date` and `--until` made the end of the history subject to a check.
- **Fix:** The last trading day that has a position is checked like a selected one.
- **Test:** `positions_without_a_date_are_refused_if_the_logs_stop_within_a_past_day`. It fails without the fix.
- **Cost:** The positions of a venue that stopped within a past day need `--until`, whose value the error gives.
