# A stored cursor skipped new fills after a recovery

**Found by.** A model that tested the event streams.

**How it showed.** Of two fills after `data recover`, the subscriber got one, and no error.

**Cause.** The new history reuses sequences, and a cursor did not name its history.

**Fix.** A salvage ends with a recovery batch, which the state records. Responses list the recoveries, and a cursor names the
history from which it was read. A subscriber fails with `HistoryLost` once `f + 1` replicas show that history to be cut
before the cursor.

**Test.** `cursor_of_a_lost_history_is_refused_and_the_others_resume`.

**Cost and limits.** A new batch kind, so storage format 3. A count of recoveries would not tell two from one backup apart,
so a history is named by the time at which it resumed. At first replicas voted for the batch in their old view, which can
contradict a lost certificate. Only a cursor's text keeps the name. A report may hold one more digest than the window.
