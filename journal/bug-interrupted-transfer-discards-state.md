# A gateway of 0.1.0 that was killed during the move of its orders discarded its state

- **Found by:** a model that tested administration and upgrades.
- **Symptom:** 17,695 orders rested under the old key and 2,303 under the new one, without reports.
- **Cause:** The note that permits the transfer was taken for that of another gateway.
- **Fix:** The conversion recognizes that note. It continues with the same client, and refuses any other.
- **Test:** `transfer_that_has_moved_some_orders_continues_and_reports_their_fills`.
- **Cost:** None.
