# A takeover just after a conversion left orders without reports

- **Found by:** a model that checked the gateway's fixes.
- **Symptom:** With 60,001 orders and a kill 50 ms after the conversion, a later fill had no report and no News.
- **Cause:** Only the converted directory knew the orders without a tag, and its restart discarded it.
- **Fix:** While such an order is open, a takeover sends News, and the converted state takes the lease back and reports the fills.
- **Test:** `converted_state_with_untagged_orders_takes_the_lease_back_from_its_standby`.
- **Cost:** One more failover.
