# A short stall replaces a correct primary (open)

**Found by.** The model that shortened [the timeout for a silent primary](failover-gap.md#a-silent-primary), as its cost.

**How it shows.** On a fast network, a primary's first stall of 41 to 80 ms ends its view. No request is lost or refused.

**Why it is open.** A primary that has stopped for good and one that resumes after 45 ms send the same messages for those 45 ms. The first must
be replaced by then, so that the answers resume within 50 ms, which `silent_primary_is_replaced_within_45_ms_unless_primaries_have_stalled_before`
requires. So the second is replaced too. Any other timeout has the same effect on a longer stall. No change was attempted.

**Test.** `known_issue_first_short_stall_replaces_a_correct_primary`, which is expected to fail.
