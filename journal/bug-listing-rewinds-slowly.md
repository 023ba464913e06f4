# A listing rewound one order per round trip

**Found by.** A model that tested the order book.

**How it showed.** After one buy had filled 400,000 orders, their listing had not returned 45 s later.

**Cause.** For each start that had left the book, `OrderLister` went back by one order.

**Fix.** It goes back by pages, and doubles their number until a page succeeds.

**Test.** `listing_ends_in_few_rounds_after_all_its_orders_have_traded`.

**Cost.** None.
