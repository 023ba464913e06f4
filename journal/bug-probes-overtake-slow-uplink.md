# Probes that overtake a slow uplink start a retry storm

**Found by.** A model that checked the client's fixes.

**How it showed.** Through a proxy of 200 kbit/s with a queue for each connection, 1,673 of 4,000 orders completed in 35 s, and the client sent 877 kB.
With one queue for all connections, all of them completed in 5.4 s and took 139 kB. Before the small first window, 848 completed in 35 s.

**Cause.** An envelope takes longer than the probe timeout. The probe reaches the backups on their idle connections, and they forward it, so it
completes first. The client presumes the earlier envelopes lost, and sends a whole window again behind them. Only a view change shrinks the window.

**Fix.** None was built. Shrinking the window whenever an envelope is overtaken would also slow a fast client after each loss, and a
censoring primary causes the same signal. The requests still complete, at about 40 per second.

**Test.** `known_issue_probes_that_overtake_a_slow_uplink_start_a_retry_storm`.
