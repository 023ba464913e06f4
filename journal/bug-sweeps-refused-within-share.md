# Orders within a firm's share were refused

**Found by.** A model that tested the order book.

**How it showed.** The third of four `fok` sweeps of 100,000 fills was refused, and so was an order that `fills_per_order` limited
to four.

**Cause.** A `fok` order was charged for its check and for its fills. The classification ignored the rules that end matching
early.

**Fix.** A `fok` order that trades costs only its fills. The classification respects `fills_per_order`, post-only, a market
order's band and `cancel-incoming`. The larger of check and fills was tried first, and still exceeded the fills on a side with
many levels.

**Test.** `filled_fok_order_costs_one_unit_per_fill`, `order_that_a_rule_stops_within_four_makers_is_never_throttled`.

**Cost.** It needs rules version 4.
