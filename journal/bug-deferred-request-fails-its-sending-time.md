# A deferred request is rejected for its SendingTime

- **Found by:** A model that tested the connectors.
- **Symptom:** A cancel that waited 9 s for a recovery, from a clock 115 s behind, got a Reject.
- **Cause:** SendingTime was compared with the time of processing.
- **Fix:** It may also be accurate at any time of a deferral that has ended within the last 120 s.
- **Test:** `request_that_waits_for_a_long_recovery_is_not_rejected_for_its_sending_time`.
