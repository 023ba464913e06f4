# A `fok` order that reaches at most four orders could be throttled

**Found by.** A model that checked the classification of orders.

**How it showed.** With `fills_per_order` of 4, or self-trade prevention at one of the first makers, a large `fok` order was classified as costly.

**Cause.** Its check first summed every level within its price, which can exceed the units of an ordinary request.

**Fix.** If a rule ends the matching within four makers, the check reads only those.

**Test.** `fok_order_that_a_rule_stops_within_four_makers_is_ordinary`.

**Cost.** It needs rules version 4. Under such a quota, an order that the whole book could not fill is refused with `FillQuota` instead of discarded.
