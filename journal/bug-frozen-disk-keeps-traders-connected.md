# A frozen file system keeps the traders connected

- **Found by:** A model that tested the documented limits.
- **Symptom:** With blocked writes, a trader stayed connected for 30 s while the standby took over.
- **Cause:** The thread that detects a hung sync also writes.
- **Fix:** The network thread closes all connections, and logs an error, when a round has not returned for 5 s. Moving the write to the sync thread
  would make reports wait for it, or repeat them after a kill.
- **Test:** `connection_is_closed_while_the_main_thread_hangs_in_a_write`.
- **Cost:** The trader gets no Logout, because its MsgSeqNum could not be recorded.
