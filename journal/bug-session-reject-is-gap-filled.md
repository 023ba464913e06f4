# A session-level Reject is gap-filled

- **Found by:** A model that tested the connectors.
- **Symptom:** An order whose Reject was lost with the connection stayed without an answer.
- **Cause:** Rejects were not stored.
- **Fix:** A session stores its last 4,096 Rejects of up to 1 KiB, and a resend repeats them.
- **Test:** `own_scripts_pass`, with `resent_reject.def`.
- **Cost:** Gateway state version 5.
