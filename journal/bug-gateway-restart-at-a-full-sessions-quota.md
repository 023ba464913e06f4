# A gateway restarted slowly at a full `sessions` quota

- **Found by:** A model that checked a record of clients' requests.
- **Symptom:** A gateway that had lost its state could not read the lease for 13 s in one run, and over 35 s in another. Meanwhile it answered
  Logons with a Logout with MsgSeqNum 1.
- **Cause:** Each attempt draws one of 64 session ids, and only an open one passes the quota. A gateway that the cluster refused sent its Logout
  although it had neither the session's MsgSeqNums nor its note.
- **Fix:** After a refusal at a quota, it tries the other 63 ids at once, in turn, and counts as refused only after the last. A change of key does
  the same. The Logout has [its own entry](bug-refused-gateway-sends-no-logout.md).
- **Tests:** `gateway_restarts_at_a_full_sessions_quota_and_refuses_no_logon`, `key_is_replaced_at_a_full_sessions_quota`.
- **Cost:** Up to 64 round trips.
