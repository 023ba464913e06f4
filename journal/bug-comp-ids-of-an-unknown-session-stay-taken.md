# The CompIDs of an unknown session stay taken

- **Found by:** The model that built the session names.
- **Symptom:** A pair whose session was in neither the directory nor the configuration could not move to another key.
- **Cause:** No gateway knew the session, so none released its name.
- **Fix:** Each term reads the key's named sessions with `ListNamedSessions`, and treats those that it lacks as removed sessions.
- **Failed attempt:** A linked list in the notes. It lacked the names that were orphaned before release 0.4.0.
- **Tests:** `session_that_a_new_directory_has_never_served_frees_its_name_once_its_orders_have_ended`,
  `name_that_an_earlier_release_has_orphaned_becomes_free`.
- **Cost:** One more operation in rules version 4, and a round trip for each 64 sessions at the start of a term.
