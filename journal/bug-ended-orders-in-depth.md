# Ended orders show in the depth and in listings

**Found by.** Models that checked earlier releases.

**How it shows.** Until their removal, ended orders are counted in the depth, which can then be crossed. None of them trades.

**Why it is open.** One request can end millions of orders. Exact totals need a visit of each at once, which is the stall that the
removal budget prevents, or totals for every session and expiry at every level. Hiding them from listings alone would make a
gateway close an order before its cancellation event arrives. Neither was built.

**Test.** `known_issue_depth_shows_orders_that_await_removal`, which is expected to fail.
