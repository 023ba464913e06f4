# A hung gateway raises no alert

- **Found by:** A model that followed the manual as a user.
- **Symptom:** A gateway that hung in a write reported `active`, and one that hung in its start reported no state. SIGHUP ended the latter.
- **Cause:** Only the main loop set the gauge, and the signal handler was installed after the start.
- **Fix:** Each scrape derives the state, which can be `stalled`. The alert covers `stalled` and `stopping`. SIGHUP is handled from the beginning.
- **Test:** `scrape_shows_a_gateway_that_is_starting_or_whose_main_thread_hangs`, `hangup_does_not_end_a_gateway_whose_start_waits_for_a_quorum`.
