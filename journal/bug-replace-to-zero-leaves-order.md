# A replace to a total of 0 left the order trading

**Found by.** A model that followed the manual.

**How it showed.** `38=0` was rejected, although a total at or below the fills should leave nothing open.

**Cause.** The book required a positive total.

**Fix.** With `includes_fills`, 0 removes the order. Three gateway tests that used 0 for a refusal by the book now exceed
`order_quantity_max`.

**Test.** `replace_to_a_total_of_zero_removes_the_order`.

**Cost.** It needs rules version 4.
