# An early Logon loses the waiting fills

- **Found by:** A model that followed the manual as a user.
- **Symptom:** QuickFIX dialed 10 s before its session's `open`, and then got 0 of 5 fills.
- **Cause:** It counts every Logout as the number that it expects. The new sequence began at 1, so the fills had numbers that it never requested.
- **Fix:** After a reset without 141=Y, the answer has at least the Logon's MsgSeqNum. A Logout that refuses a Logon or interrupts a resend also makes
  the gateway repeat the unconfirmed reports under new numbers.
- **Test:** `engine_that_has_counted_the_logouts_before_its_new_day_gets_its_fills`,
  `report_whose_number_an_engine_has_spent_on_a_logout_is_repeated`.
- **Cost:** More repetitions with 97=Y, and sometimes a gap fill.
