# A refused standby sent a Logout into a sequence that it lacked

- **Found by:** A model that checked the gateway's fixes.
- **Symptom:** A full `sessions` quota refused a new standby. After one Logon with MsgSeqNum 1, it also answered a Logon that continued
  the active gateway's sequence with a Logout. An engine that counts that Logout never asks for the report with that number.
- **Cause:** The fix in `bug-refused-gateway-sends-no-logout.md` lets a state without MsgSeqNums number a Logout. That number then passed
  for the trader's sequence.
- **Fix:** The numbers of a session count only if a trader has logged on to it, or a note has reserved them.
- **Test:** `logout_after_a_reset_gives_a_refused_gateway_no_sequence_to_continue`.
