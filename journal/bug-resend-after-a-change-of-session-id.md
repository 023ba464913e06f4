# A resend executes twice after a change of the session id and a takeover

- **Found by:** A model that tested the gateway.
- **Symptom:** A ClOrdID of day 1 was used again on day 2 under another `id`. After the return of the `id` and a takeover, its resend filled again.
- **Cause:** Only the directory recorded that uses were missing, so the standby took the use of day 1 for the latest.
- **Fix:** The rule also reads the note's time of missed reports, and demands a state that is complete since the day's start.
- **Test:** `resend_of_an_order_under_another_session_id_is_not_entered_after_a_takeover`.
