# A refused gateway on an older directory reuses a MsgSeqNum

- **Found by:** A model that checked the fix for a refused gateway without its state.
- **Symptom:** At a full `sessions` quota, the Logout had 34=20002 after the trader had received 20003. Release 0.3.0 does the same.
- **Cause:** A refused gateway cannot read its notes, and trusted its stored numbers.
- **Fix:** Before its first note of the term, a refused gateway skips 5,000,000 numbers, once in each process. No number bounds the age of a copy, so
  the Logout also has PossDupFlag, with which FIX permits a number that the engine has seen.
- **Rejected:** Closing the connection drops the documented Logout with the reason. The flag alone makes an engine discard that Logout after every restore.
- **Test:** `refused_gateway_with_an_older_directory_reuses_no_number`.
- **Cost:** A trader that has had such a Logout gets a gap fill at its next Logon.
