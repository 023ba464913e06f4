# A replica waited for ever for a checkpoint that its peers had deleted

**Found by.** A model that tested the consensus under faults.

**How it showed.** After a backlog of checkpoint writes, four peers offered a stable checkpoint whose file they had retired. The
restarted replica stayed `starting`, and the cluster gave no answer in 30 s.

**Cause.** A state transfer ended only with a newer checkpoint, which a stalled cluster cannot make.

**Fix.** A replica whose download has no `f + 1` sources also asks for the log, in every second round of fetches.

**Test.** `replica_fetches_the_log_if_no_peer_holds_the_checkpoint_that_all_offer`.

**Other attempts and limits.** The first version asked for the log at once, and then kept to it. An existing test showed that it
passed over a good checkpoint, which could make a new disk replay the whole archive. The log is now requested after `f + 1` chunk
timeouts, and offers still count.
