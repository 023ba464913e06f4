# An export held all expiries of a close in memory

- **Found by:** a model that tested at scale.
- **Symptom:** With 2 million day orders, `export` and `verify` took 600 to 711 MiB, against 245 before the close.
- **Cause:** An item of the pipeline ended by the size of its batches, and a nearly empty batch removes 1,024 orders.
- **Fix:** An item also ends at 1 MiB of recorded events and outcomes.
- **Test:** `expiries_of_one_run_pass_through_the_stages_in_parts`. It fails without the fix.
- **Cost:** None.
