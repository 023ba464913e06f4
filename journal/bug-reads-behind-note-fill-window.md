# Reads behind a note fill the default session's window

**Found by** a model that checked a record of requests.

**Symptom.** At a full `sessions` quota, a long `order list` timed out, and later reads failed without naming a remedy.

**Cause.** Acknowledgements are cumulative, so no page can be acknowledged without the note.

**Fix.** Reads stop at half of the window, with an error that names `order resume`.

**Test.** `reads_behind_a_note_leave_half_of_the_window`.

**Open.** The reads still fail until then (`known_issue_reads_continue_behind_notes_at_a_full_quota`). To continue, they would need
another session, or lose the note.
