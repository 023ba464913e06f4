# A pending move readmitted evicted keys

**Found by.** A model that tested the firms' commands.

**How it showed.** Four approvals of an address change survived the member's replacement. One more gave the replica id its leaked
keys again.

**Cause.** An approval named only the target state, and outlived the state that its firm had seen.

**Fix.** An executed change discards the pending approvals that it supersedes: those of the same member, quota, limit or firm
status. Putting the expected state into the digest was rejected, because it would void the approvals that are pending at an
upgrade.

**Test.** `change_discards_the_pending_approvals_about_the_state_that_it_replaces`.

**Cost.** It needs rules version 4. Of two competing changes, the later one must be approved again.
