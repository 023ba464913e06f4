# Trades within one firm move a thin symbol's band (open)

- **Found by:** a model that reviewed the price bands.
- **Symptom:** A firm's own clients can move the reference price by one band per 30 s, or anywhere four minutes after a refusal, if no other order is in the way. A symbol that trades only in small lots gets no reference price.
- **Cause:** Every fill of the minimum size counts. Each result is the one that the documented rules give.
- **Attempt:** Fills between orders of one firm were ignored, in the book and in the reference book. That stopped the walk, and also the reference price of a symbol that only one brokerage's customers trade. In a fall from 99 to 80, by 1 every 15 minutes under a band of 10%, the reference stayed at 100. Three of the 20 trades and six of another firm's 20 quotes were refused. The change was removed.
- **No fix without a new feature:** The book sees the same orders in both cases. Telling them apart needs beneficial owners, an outside price or an auction. [The other options](price-bands.md) fail in the same way. A quorum can set the price at any time.
