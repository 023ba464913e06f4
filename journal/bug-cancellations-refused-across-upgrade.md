# A true series of cancellations files was refused

- **Found by:** a model that tested the trade record.
- **Symptom:** With one file of release 0.2.0 in the series, a later file failed with the wrong `trading_date`.
- **Cause:** One file without that column selected the old dating for all.
- **Fix:** The dating is selected for each file, and applies only to batches of rules version 2 or earlier.
- **Test:** `series_of_cancellations_verifies_with_and_without_trading_dates`. It fails without the fix.
- **Cost:** None.

`expiries_at_a_close_belong_to_the_closing_day_in_every_batch` imitated a file of 0.2.0 under the current rules. It now runs under rules 2, 3 and 4, and expects that file to verify only under 2.
