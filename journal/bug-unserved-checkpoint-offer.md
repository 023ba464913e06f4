# A liar's checkpoint offer kept a restarted replica out

**Found by.** A model that tested the consensus under faults.

**How it showed.** A liar offered a checkpoint whose proof only it held, and served no chunk. The replica ignored its peers' older
checkpoint, and the cluster gave no answer in 30 s.

**Cause.** Only a newer checkpoint could replace a transfer. A proof does not show that a correct replica holds the data.

**Fix.** The replica keeps each peer's latest offer. A download without progress and without `f + 1` sources gives way to the next
peer's offer, in turn. One that progresses is replaced only when `f + 1` peers offer newer checkpoints. A peer's chunk timeout
doubles when it expires, so a slow link does not count as a missing source.

**Test.** `newer_checkpoints_that_nobody_serves_give_way_to_an_older_one`.

**Other attempts and limits.** Accepting the next offer that arrives was rejected on paper, because a liar can time its offers. If
the peers have pruned the log, a liar that serves its own newest checkpoint can still take one chunk timeout per chunk.
