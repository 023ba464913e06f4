# A refused trader's setting canceled another trader's orders

**Found by.** A model that checked the gateway's failovers.

**How it showed.** A session id with a resting order was given to a trader with `cancel_on_disconnect`. The gateway refused that
trader, and canceled the order.

**Cause.** The check at the start used the configuration, whoever owned the session.

**Fix.** The setting applies only if its trader owns the session.

**Test.** `setting_of_a_refused_trader_cancels_no_order_of_the_trader_that_owns_its_id`.
