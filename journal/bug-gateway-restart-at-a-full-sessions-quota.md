# A gateway restarts slowly at a full `sessions` quota (partly open)

- **Found by:** A model that checked a record of clients' requests.
- **Symptom:** A gateway that had lost its state could not read the lease for 13 s in one run, and over 35 s in another. Meanwhile it answered
  Logons with a Logout with MsgSeqNum 1.
- **Cause:** Each attempt draws one of 64 session ids, and only an open one passes the quota. A gateway that the cluster refused sent its Logout
  although it had neither the session's MsgSeqNums nor its note.
- **Fix:** A refused gateway without the session's MsgSeqNums closes the connection, so only its log has the reason. The delay is open, and no fix
  was tried.
- **Tests:** `refused_gateway_without_its_state_sends_no_logout_with_a_used_number`, `known_issue_gateway_restarts_slowly_at_a_full_sessions_quota`.
