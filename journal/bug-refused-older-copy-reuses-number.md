# A refused gateway on an older directory reuses a MsgSeqNum (open)

- **Found by:** a model that checked the fix for a refused gateway without its state.
- **Symptom:** At a full `sessions` quota, the Logout had 34=20002 after the trader had received 20003. Release 0.3.0 does the same.
- **Cause:** A refused gateway cannot read its notes, and trusts its stored numbers.
- **Fix:** None was attempted. Closing every such connection would be safe, but drops the documented Logout with the reason.
- **Test:** `known_issue_refused_gateway_with_an_older_directory_reuses_a_number`.
