# The CompIDs of an unknown session stay taken

- **Found by:** The model that built the session names.
- **Symptom:** A pair whose session was in neither the directory nor the configuration could not move to another key.
- **Cause:** No gateway knew the session, so none released its name.
- **Fix:** The lease's note and the sessions' notes form a list of the sessions that may hold a name. A gateway treats those that it lacks as removed
  sessions.
- **Test:** `session_that_a_new_directory_has_never_served_frees_its_name_once_its_orders_have_ended`.
- **Cost:** A name that was orphaned before release 0.4.0 is in no list, and needs its session added and removed once.
- **Open:** `known_issue_name_that_an_earlier_release_has_orphaned_stays_taken` shows that case.
