# A drop copy without a Logon lost its copies to an early standby

- **Found by:** a model that checked the gateway's failovers.
- **Symptom:** The consumer got neither the copies nor News.
- **Cause:** The second rule of precedence needed a session with a Logon.
- **Fix:** A drop copy counts from its first start.
- **Test:** `drop_copy_without_a_logon_keeps_its_copies_beside_an_early_standby`.
