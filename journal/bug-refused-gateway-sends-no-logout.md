# A refused gateway without MsgSeqNums sent no Logout

- **Found by:** A model that compared the manual with that of release 0.3.0.
- **Symptom:** With a suspended key and an empty directory, a Logon got a closed connection instead of a Logout with the reason.
- **Cause:** An earlier fix closed all such connections, because the Logout had reused MsgSeqNum 1.
- **Fix:** A Logon with MsgSeqNum 1 gets the Logout again. Its engine has begun a new sequence.
- **Test:** `refused_gateway_without_its_state_sends_a_logout_only_to_a_trader_that_resets`.
- **Why another Logon gets none:** A refused gateway cannot read the lease, so it cannot tell whether it replaces a lost directory or is the standby of
  a running gateway. QuickFIX counts any Logout as the number that it expects. If that is a report which the other gateway has sent in vain,
  the engine never asks for it, and the other gateway cannot learn of that. The promise of a reason would thus cost a report.
