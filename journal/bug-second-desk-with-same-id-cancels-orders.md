# A second desk's gateway with the same session id canceled the first desk's orders

- **Found by:** a model that checked the gateway's fixes.
- **Symptom:** BOB received the cancellation of ALICE's order.
- **Cause:** The check of a key replacement compared only ids and roles.
- **Fix:** It also compares the trader. A directory of an earlier release does not name its trader until its first start.
- **Test:** `start_that_cannot_continue_the_sessions_cancels_no_order`.
- **Cost:** None.
