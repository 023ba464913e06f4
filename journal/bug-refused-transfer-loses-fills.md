# The fills of orders that a refused transfer had moved were not reported

- **Found by:** a model that tested administration and upgrades.
- **Symptom:** Two orders with 5 filled shares each were reported as done with none.
- **Cause:** The repeated conversion read the new key's events only from its own start.
- **Fix:** It reads them from the cursor of the 0.1.0 state.
- **Test:** `transfer_that_has_moved_some_orders_continues_and_reports_their_fills`.
- **Cost:** None.
