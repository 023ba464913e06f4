# A filled order is unknown after a takeover

- **Found by:** A model that tested the gateway.
- **Symptom:** After 1,100,000 events of another trader and a failover, a status request for a filled order got 39=8.
- **Cause:** A replay that omitted events of the day, and the eviction of a ClOrdID, left no record that the answer consulted.
- **Fix:** The state keeps a bound on the latest use that it may lack. If that is of the current day, or the request has tag 37, a status request,
  cancel or replace without a known order gets 380=0. The note has the session's first cursor, so a complete replay still answers 39=8.
- **Test:** `order_that_the_state_may_have_forgotten_is_not_unknown_until_the_next_day`.
- **Cost:** Gateway state version 5. A ClOrdID that was never sent can get 380=0.
