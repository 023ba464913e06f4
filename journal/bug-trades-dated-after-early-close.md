# The last trades before an early close had the next day's date

- **Found by:** a model that checked a record of the clients' requests.
- **Symptom:** 112 of 32,867 shares were booked on a day that had not opened.
- **Cause:** A batch had one trading date, read after its execution.
- **Fix:** The replay follows the `MarketStatus` events, and each row has the date of its position.
- **Test:** `trade_before_an_emergency_close_in_its_batch_belongs_to_the_closing_day`. It fails without the fix.
- **Cost:** The replay decodes each public event; the time was not measured. Batches of rules version 3 and earlier keep their released dates, so that their files verify.
