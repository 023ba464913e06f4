# Reads behind a note filled the default session's window

**Found by.** A model that checked a record of requests.

**How it showed.** At a full `sessions` quota, a long `order list` timed out, and later reads failed until `order resume`.

**Cause.** The reading commands fell back to the default session, which also shut out its user. Acknowledgements are cumulative, so no page
could be acknowledged without the note.

**Fix.** The reading commands and the check of symbols [use no session](bug-readers-of-clients-fill-quota.md).

**Test.** `reads_continue_behind_notes_at_a_full_quota`.

**Earlier attempt.** Stopping the reads at half of the window kept room for orders, but the reads still failed.
