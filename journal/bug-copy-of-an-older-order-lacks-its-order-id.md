# The copy of an older order lacks its OrderID

- **Found by:** The model that built it.
- **Symptom:** For an order without a ClOrdID that a drop copy session has not seen enter, a copy has 37=NONE, and 6=0 if it had traded before.
- **Cause:** The book stores an OrderID and a notional only for orders with a tag.
- **Open:** A fix needs both for every resting order, in the book, its undo log, its snapshot and the reference book. That is possible for new orders,
  and was not attempted. No state has the values for the orders that already rest.
- **Test:** `known_issue_copy_of_an_older_order_without_a_name_lacks_its_order_id`.
