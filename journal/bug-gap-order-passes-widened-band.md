# One share opened a price beyond the widened band

**Found by.** A model that followed up suspected faults.

**How it showed.** With the band widened to 80, a bid of one share at 81 let a sell trade 499 shares at 73.

**Cause.** Only the best price was checked against the widened band, and a new band was centred on it.

**Fix.** The order's limit price must be within the widened band.

**Test.** `small_order_inside_a_widened_band_opens_no_price_outside_it`.

**Cost.** It needs rules version 4.
