# A drop copy without a gap got News, and lost its OrderIDs

- **Found by:** a model that checked the gateway's fixes.
- **Symptom:** After a replacement in the documented order, a fill had 37=NONE and 6=0.
- **Cause:** The new `DropCopyStatus` always counted as a gap.
- **Fix:** The event lists the firm's other drop copies. If the old key is among them, nothing is missing.
- **Test:** `drop_copy_whose_keys_overlap_gets_no_news_and_keeps_its_order_ids`.
- **Cost:** None.
