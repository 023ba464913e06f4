# A moved state begins a day again

- **Found by:** The gateway simulation, with fresh seeds.
- **Symptom:** A standby served a trader after midnight. The directory from before midnight then moved to the new key, and the next Logon made the
  standby's finished orders unknown.
- **Cause:** The moved state kept its own day, because its revision was higher than that of the standby's note, or because a revocation had removed
  that note.
- **Fix:** It adopts a later day from the note whatever the revisions are. Without the note its day is unknown, so the reset frees no ClOrdID.
- **Test:** `moved_state_does_not_begin_a_day_that_another_gateway_has_begun`.
