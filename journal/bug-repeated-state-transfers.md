# A busy replica needed one state transfer after another

**Found by.** A model that ran the long chaos test.

**How it showed.** One restart under load took 77 s, because each next checkpoint was stable before the replica had caught up.

**Cause.** After a transfer a replica keeps to the log only while `f + 1` peers supply it within 750 ms. That time also ran while
its own log, executor or ledger was full, when it fetches nothing. The simulator shows this cause. The original run was not
traced, so it may have had others.

**Fix.** The time in which the replica is congested does not count.

**Test.** `replica_that_is_congested_after_a_state_transfer_needs_no_second_one`.
