# A drop copy that is added again loses its copies

- **Found by:** A model that tested the connectors.
- **Symptom:** After a refused Logon at the standby, the removal of the session and a failover, it got one of three trades, and no News.
- **Cause:** The refused connection created a stored session, which the new leader rebuilt as a trading session.
- **Fix:** A refused connection stores nothing, and the session's note says whether it is a drop copy.
- **Test:** `removed_drop_copy_gets_its_copies_from_a_standby_that_has_refused_its_logon`.
