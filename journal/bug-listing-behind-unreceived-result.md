# A listing hangs behind an unreceived result

**Found by** a model that checked the client's fixes.

**Symptom.** `list_orders` of 40,000 labeled orders timed out in an on-delivery session, and blocked its cancels.

**Cause.** Only explicit sessions used the reader, although an unreceived result holds the window too.

**Fix.** In both modes, the pages after the first use [no session](bug-readers-of-clients-fill-quota.md).

**Test.** `listing_finishes_behind_an_unreceived_result`.
