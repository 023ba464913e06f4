# A stop with a hung trader keeps the lease

- **Found by:** A model that tested the gateway.
- **Symptom:** After SIGTERM with a trader who did not read, the standby refused the next Logon.
- **Cause:** The gateway did not poll the cluster while it drained the connections, and took its own silence for an outage.
- **Fix:** It polls during the drain. A first version of the test checked the MsgSeqNums instead of the lease, and passed without the fix.
- **Test:** `termination_releases_the_lease_although_a_trader_does_not_read`.
