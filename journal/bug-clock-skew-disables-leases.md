# Permitted clock differences disabled cancel on disconnect

**Found by.** A model that tested the order book.

**How it showed.** With `clock_skew_max_us` at 10 s and clocks 2 s apart, a closed client's order filled 75 s later.

**Cause.** Each rotation to a primary whose clock was ahead began a grace period of 23 s, so the periods overlapped.

**Fix.** A forward step that clock differences can explain gets at most 7 s, which is less than a term. The default setting
behaves as before. Counting such steps as lease time was rejected, because two short outages would then cancel live orders.

**Test.** `lease_lapses_although_permitted_clock_differences_recur`.

**Cost.** It needs rules version 4. Those steps still do not count, so they delay a lapse by their sum.
