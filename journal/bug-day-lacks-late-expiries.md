# A day's cancellations lacked most of its expiries

- **Found by:** a model that tested the trade record.
- **Symptom:** With a log that ended 0.2 s after the close, `extract --date` wrote about 25,000 of 200,000 expiries.
- **Cause:** A day counted as complete once the last batch had a later trading date.
- **Fix:** The book names the earliest day with pending expiries, and the coverage check refuses the cancellations of that day.
- **Test:** `cancellations_of_a_day_are_refused_until_its_last_expiry`. It fails without the fix.
- **Cost:** None.
