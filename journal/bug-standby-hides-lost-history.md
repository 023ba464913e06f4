# A standby hides a loss of history

- **Found by:** A model that tested the gateway.
- **Symptom:** After a salvage lost a reported fill, a standby that started first sent no News, and the "filled" order rested again.
- **Cause:** Only the previous gateway's directory had the event by which a loss was noticed.
- **Fix:** The session's note has the id of the cluster's history. A gateway that rebuilds the session under another id sends the News and each
  order's status. If the salvage has lost every trace of the gateway that served the trader, the News follows the trader's first Logon under the new
  history, if that begins a sequence.
- **Tests:** `standby_that_starts_first_announces_the_loss_once`, `standby_announces_the_loss_of_a_whole_session_once`,
  `restarted_gateway_announces_the_loss_of_the_whole_term_of_its_standby`.
- **Cost:** After a salvage that has lost nothing, a takeover, a new session and such a Logon also get the News.
- **Open:** A trader that continues the sequence of a lost term looks like one that has sent messages to a stopped gateway. That one must get exactly its
  reports after a lossless salvage. Test: `known_issue_trader_that_keeps_the_sequence_of_a_lost_term_gets_no_news`.
