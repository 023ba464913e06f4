# One firm could move a symbol's price band

**Found by.** A model that checked release 0.2.0.

**How it showed.** Trades between a firm's own clients moved a thin symbol's reference price by one band in each 30 s. An order that the band
refused against the firm's own quote opened the band four minutes later, and one such trade then set the price from 100 to 9,000.

**Cause.** The reference price followed every large enough fill, and any refusal widened the band.

**Fix.** Only a fill between two firms sets or moves the reference price, and only a refusal against another firm's order widens the band.

**Test.** `firm_moves_no_band_by_trading_with_itself`. `reference_prices_from_trades_hold_half_of_the_listings_at_most` now trades between two firms.

**Cost.** It needs rules version 4. A symbol with a band in which only one firm trades needs an approved reference price for market orders.
Two firms that trade with each other still move the price, because that is what a market price is.
