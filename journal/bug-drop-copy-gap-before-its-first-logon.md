# A drop copy has a silent gap before its first Logon

- **Found by:** A model that tested the connectors.
- **Symptom:** A drop copy whose events had passed the retention before its first Logon got 4,325 of 60,002 trades, and no News.
- **Cause:** Missed events were recorded only for a session that had logged on.
- **Fix:** They are also recorded for a drop copy that has begun to follow the events.
- **Test:** `drop_copy_that_has_never_logged_on_is_told_of_missed_events`.
