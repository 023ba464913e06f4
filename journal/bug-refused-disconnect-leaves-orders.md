# A refused cancellation on disconnect leaves the orders

- **Found by:** A model that read the gateway's recovery.
- **Symptom:** The trader reconnected at once. The gateway's `DISCONNECT-N` was refused at a limit or a quota, or was pending when events were
  missed. The first connection's orders then rested for good, because the new connection renewed the lease.
- **Cause:** The gateway answered its own mass cancel like a trader's, with a BusinessMessageReject.
- **Fix:** A mass cancel that the gateway has requested in this term stays pending, and is repeated each second or when its session opens. No later
  request is submitted before it, so a repetition cancels no order of the next connection. This covers `UNREAD-REPORTS-N` too.
- **Test:** `disconnect_that_is_refused_or_misses_events_cancels_although_the_trader_has_returned`.
- **Cost:** While a limit refuses that mass cancel, the session's later requests wait instead of getting 380=4.
