# A stale directory deposed the gateway after a key replacement

- **Found by:** a model that checked the gateway's fixes.
- **Symptom:** The trader was logged out, and cancel on disconnect removed its order.
- **Cause:** The first fix for an early standby gave precedence to any moved state with unconfirmed reports, which a stale copy has too.
- **Fix:** The lease records whether a moved state has ever held it. A moved state has precedence only over a holder that started without one.
- **Test:** `stale_directory_that_moves_after_the_current_one_becomes_the_standby`.
- **Cost:** None.
