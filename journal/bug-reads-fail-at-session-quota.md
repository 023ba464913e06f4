# Reads fail at a full quota of sessions

**Found by** a model that checked the client's fixes.

**Symptom.** `order list`, `book` and an explicit session's `list_orders` were refused, although the session could trade.

**Cause.** Two earlier fixes moved reads to a new session, without a fallback.

**Fix.** If that session is refused, the library reads in the application's session, and leaves a sixteenth of its window free. A
command resumes the default session, and acknowledges nothing from the first result with a note on. Reads get no notes.

**Test.** `listing_succeeds_at_a_full_session_quota`, `reads_work_at_a_full_session_quota_and_leave_the_note`.

**Cost.** At a full quota, reads behind an unacknowledged result count against `session_window`.
