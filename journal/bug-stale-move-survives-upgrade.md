# Stale approvals of a move survived the upgrade

**Found by.** A model that checked the fixes of the book and the leases.

**How it showed.** Release 0.3.0 replaced a member with four approvals of its move pending. After the upgrade, a fifth readmitted
the evicted keys.

**Cause.** The [first fix](bug-pending-move-readmits-keys.md) discarded approvals only when a change executed under rules version
4.

**Fix.** The switch to those rules discards the pending approvals about each member whose keys are not those of the genesis.

**Test.** `upgrade_discards_the_pending_approvals_about_a_member_that_has_changed`.

**Cost.** Such approvals must be given again. Earlier approvals of quotas, limits and market rules stay for their 24 hours.
