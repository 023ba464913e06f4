# A standby hides a loss of history

- **Found by:** A model that tested the gateway.
- **Symptom:** After a salvage lost a reported fill, a standby that started first sent no News, and the "filled" order rested again.
- **Cause:** Only the previous gateway's directory had the event by which a loss was noticed.
- **Fix:** The session's note has the id of the cluster's history. A gateway that rebuilds the session under another id sends the News and each
  order's status. A session whose first note was lost too looks new, and gets none.
- **Test:** `standby_that_starts_first_announces_the_loss_once`.
- **Cost:** A takeover after a salvage that has lost nothing also sends the News.
- **Open:** Neither the cluster nor the standby has a trace of a session that was lost whole:
  `known_issue_standby_cannot_announce_the_loss_of_a_whole_session`.
