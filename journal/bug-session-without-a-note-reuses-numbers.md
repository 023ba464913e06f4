# A session without a note reuses MsgSeqNums

- **Found by:** A model that followed up the known issues.
- **Symptom:** With `tag_bytes` full, a restored copy logged on with 34=20001 after 24,000 reports.
- **Cause:** The quota refused the note, so only the copy had a reservation.
- **Fix:** Under rules version 4 the quota refuses no note, and notes are no longer padded. A session that still lacks one, at the firm's limit of
  notes, skips 5,000,000 numbers after a crash.
- **Test:** `copy_of_a_session_without_a_note_reuses_no_number`.
- **Cost:** A firm can exceed `tag_bytes` by its notes, at most 16,384 of 176 bytes.
