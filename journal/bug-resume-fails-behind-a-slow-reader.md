# `order resume` failed if the reader of its notes was slow

- **Found by:** CI on a loaded machine, in `reads_continue_behind_notes_at_a_full_quota`.
- **Symptom:** The command printed 2,101 notes, and then failed with "cannot write the notes".
- **Cause:** Since [a deferred note counts as unwritten](bug-deferred-note-acknowledged-unwritten.md), a full pipe passed for a failed write.
- **Fix:** The command releases the key's lock, writes the deferred notes, and fails only if that does.
- **Test:** `resume_waits_for_a_slow_reader_of_its_notes`.
- **Cost:** The session's next command shows the deferred notes again.
