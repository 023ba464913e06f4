# A resent Day order trades on the next day

- **Found by:** A model that checked the fixes of the gateway.
- **Symptom:** An order of March 10 that never arrived was resent with 97=Y on March 11, and filled.
- **Cause:** The first fix for pending Day orders dated a resend only by tag 122, which one with 97=Y lacks.
- **Fix:** A resend is dated by the earlier of its OrigSendingTime and its TransactTime.
- **Test:** `resend_of_a_day_order_with_the_transact_time_of_an_earlier_day_is_rejected`.
