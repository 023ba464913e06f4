# Expiries at an emergency close had the previous day's date

- **Found by:** a model that tested the trade record.
- **Symptom:** After `holiday TODAY`, the day orders' expiries were dated before their entry.
- **Cause:** The closing day was searched in the new calendar, which no longer had it.
- **Fix:** The book dates each expiry by its own order, from its state alone, so that a replay from any checkpoint gives the same date.
- **Test:** `expiries_at_an_emergency_close_belong_to_the_closing_day`, and `expiries_after_an_outage_over_two_closes_belong_to_their_own_days`. It fails without the fix.
- **Cost:** Under rules version 4 the snapshot holds the last opened and the last closed trading date. Batches of earlier rules keep their released dates, so that their files verify.

Following the changes of date in the replay would need no new state, but an export from a checkpoint within a removal would then differ from a verification from batch 1.
