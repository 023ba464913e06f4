# A frozen file system kept the traders connected

- **Found by:** A model that tested the documented limits.
- **Symptom:** With blocked writes, a trader stayed connected for 30 s while the standby took over. After a first fix it got no Logout.
- **Cause:** The thread that detects a hung sync also writes.
- **Fix:** After each output, the main thread prepares a Logout with the next MsgSeqNum, which the session's note reserves. When a write has not
  returned for 5 s, the network thread sends those, closes all connections and logs an error. Moving the write to the sync thread
  would make reports wait for it, or repeat them after a kill.
- **Tests:** `trader_is_logged_out_while_a_write_hangs_and_logs_on_after_it`, `connection_is_closed_while_the_main_thread_hangs_in_a_write`.
- **Why a trader with a waiting message gets no Logout:** That message has a number, and its record may or may not reach the disk. QuickFIX counts
  any Logout as the number that it expects, so it would never ask for that message. If the record arrives and the process then dies, the disk has
  no trace of the Logout, and the restart cannot tell this from a delivered message. It would either lose the report, or repeat delivered ones,
  which `sync_journal = true` excludes. Release 0.3.0 also only disconnected such a trader.
