# A retransmission executes twice after the recovery forgets its ClOrdID

- **Found by:** A model that tested the gateway.
- **Symptom:** After a kill, and 251,000 cancellations while the gateway was down, the last orders traded twice.
- **Cause:** The replay learned their ClOrdIDs and then evicted them, and any retransmission within the sequence counted as a first delivery.
- **Fix:** A MsgSeqNum below the first Logon after a crash is new only if no ClOrdID from after the last recorded message is forgotten. Refusing all
  such numbers once any name is forgotten would give a busy session 380=0 after every crash. The simulation now also runs with 10 remembered names and
  50 replayed events; 21 of its 24 seeds failed before these fixes.
- **Test:** `retransmission_whose_name_the_recovery_has_forgotten_is_not_entered`.
- **Cost:** Gateway state version 5.
