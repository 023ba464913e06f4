# A retransmission with a renewed OrigSendingTime executes twice

- **Found by:** A model that tested the gateway.
- **Symptom:** After missed events, 200 retransmitted orders whose tag 122 was the current time traded twice.
- **Cause:** The next Logon of the same sequence set the sequence's start time again, and only the trader's tag 122 was compared with it.
- **Fix:** After missed events or a lost refusal, only MsgSeqNums from that Logon on are first deliveries. Tag 122 remains a further condition.
- **Test:** `retransmission_with_a_renewed_time_is_not_entered_after_missed_events_or_a_lost_refusal`.
- **Cost:** Gateway state version 5.
