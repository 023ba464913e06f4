# A backup with a damaged base reported success

**Found by.** A model that tested the operator's tools.

**How it showed.** After a transient read error, the copy of the base was zeros.

**Cause.** The command checked the source's base instead of the copy's.

**Fix.** It inspects the copy, and fails if that has more damage than the replica.

**Test.** `backup_fails_if_only_its_copy_of_the_base_is_damaged`.
