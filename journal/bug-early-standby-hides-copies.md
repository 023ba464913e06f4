# A drop copy that logged on to an early standby lost copies

- **Found by:** a model that checked the gateway's fixes.
- **Symptom:** A fill between the revocation and the standby's start was never copied.
- **Cause:** The moved state had only a cursor for it and no queued report, so the first rule of precedence discarded it.
- **Fix:** The lease records whether a moved state has ever held it. A moved state has precedence only over a holder that started without one.
- **Test:** `drop_copy_that_has_logged_on_to_an_early_standby_gets_the_copies_before_it`.
- **Cost:** None.
