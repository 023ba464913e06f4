# A pending Day order trades on the day after an upgrade

- **Found by:** A model that checked the fixes of the gateway.
- **Symptom:** An order that a gateway of 0.2.0 or 0.3.0 had left pending filled on the next day.
- **Cause:** The first fix for pending Day orders set the expiry only on arrival.
- **Fix:** The first recovery of an older state dates its pending orders by the session's last activity. A state of 0.1.0 has no times, so its pending
  orders are still entered.
- **Test:** `day_order_that_an_earlier_release_has_left_pending_does_not_enter_on_a_later_day`.
