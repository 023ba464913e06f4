# `export` wrote, and `verify` confirmed, half a day

- **Found by:** a model that tested the trade record.
- **Symptom:** A replica that had died at noon exported 100 of 107 shares for that date, and exited 0.
- **Cause:** Only `extract` checked both ends of the period.
- **Fix:** One check serves all three commands. `verify` applies it to histories that reach rules version 4, because earlier releases wrote partial files.
- **Test:** `export_and_verify_refuse_a_history_that_stops_within_a_past_day`, and `verify_refuses_positions_from_logs_that_begin_within_their_day`. It fails without the fix.
- **Cost:** A file that was written during its day verifies after the close only with `--until`.
