# After a gap and a takeover, a copy had another order's OrderID

- **Found by:** a model that checked the gateway's fixes.
- **Symptom:** A reused id got 37=17 instead of 19 or NONE.
- **Cause:** A replay skipped a confirmed `DropCopyStatus` altogether.
- **Fix:** Only its News depends on the confirmation.
- **Test:** `rebuilt_drop_copy_forgets_the_orders_from_before_a_confirmed_gap`.
- **Cost:** None.
