# A stale drop copy directory deposed the current gateway after a revocation

- **Found by:** a model that checked the gateway's last fixes.
- **Symptom:** Before any Logon, the current state was discarded with the copies of a session that only it had.
- **Cause:** The fix for [a drop copy without a Logon](bug-unused-drop-copy-yields-to-standby.md) gave each of two such states precedence over the other.
- **Fix:** A state that has seen a later term of its old key has precedence only over a holder without a current moved state.
- **Test:** `stale_drop_copy_without_a_logon_becomes_the_standby`.
