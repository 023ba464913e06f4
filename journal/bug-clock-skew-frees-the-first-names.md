# Clock skew frees the first ClOrdIDs of a day

- **Found by:** A model that tested the gateway.
- **Symptom:** With the gateway's clock 1 s ahead, the day's first filled order was unknown, and its ClOrdID executed again.
- **Cause:** The cluster's time of the fill was compared with the gateway's time of the Logon.
- **Fix:** A reset marks the day's start with a position, and each finished ClOrdID has one.
- **Test:** `first_order_of_a_day_keeps_its_name_if_the_gateways_clock_is_ahead`.
- **Cost:** Gateway state version 5. Older rows get position 0 when they are read.
