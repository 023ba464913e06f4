# A salvage gave up an intact checkpoint after a step back of the clocks

**Found by.** A model that checked the fixes of storage.

**How it showed.** With one replica stopped since before the step, 240,000 completed requests were reported as lost.

**Cause.** The fix for [abandoned histories](bug-recovery-merges-abandoned-history.md) dropped a checkpoint that was older
than some earlier batch, unless the files linked the two.

**Fix.** Only a conflict of digests drops a checkpoint. Time merely chooses between histories that conflict.

**Test.** `checkpoint_is_used_although_an_unlinked_earlier_batch_has_a_later_timestamp`.

**Cost and limits.** At first this let [a longer abandoned history win](bug-second-salvage-restores-old-history.md).
