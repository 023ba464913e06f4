# The copy of an older order lacked its OrderID

- **Found by:** The model that built it.
- **Symptom:** For an order without a ClOrdID that a drop copy session had not seen enter, a copy had 37=NONE, and 6=0 if it had traded before.
- **Cause:** The book stored an OrderID and a notional only for orders with a tag.
- **Fix:** Under rules version 4 the book keeps both for every resting order, in an array beside the order records, and `CopiedOrder` carries them.
  Adding them to the record would have doubled it, because its array needs a power of two.
- **Tests:** `copy_of_an_older_order_without_a_name_has_its_order_id_and_average_price`, and the comparisons with the reference book.
- **Cost:** 32 bytes of memory for each order slot in each engine, and at least 4 bytes for each order in a snapshot.
- **Open:** An order that has rested since earlier rules has no OrderID, and no notional if it had traded under them. A replica that starts
  from a snapshot of those rules has neither value, and the archive may be pruned, so no rule can give all replicas the same true one.
  An invented OrderID would contradict a session that has seen the entry. FIX requires tag 6, and no fill has the price 0, so 0 says unknown.
  Test: `known_issue_copy_of_an_order_of_earlier_rules_lacks_its_order_id`.
