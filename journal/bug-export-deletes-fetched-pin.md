# A failed export deleted the fetched pin

**Found by.** A model that checked the fixes of recovery.

**How it showed.** The trades after a gap could then no longer be exported.

**Cause.** An export kept only its own two pins.

**Fix.** It also keeps the oldest pin after the last gap.

**Test.** `fetched_base_does_not_hide_batches_that_the_peers_have_pruned`.
