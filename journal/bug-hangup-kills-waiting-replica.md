# SIGHUP killed a replica that waited for its approval

**Found by.** A model that tested what the system assumes of its environment.

**How it showed.** The new member died at a reload.

**Cause.** The handler was installed after the wait.

**Fix.** The replica and the gateway install it first.

**Test.** `replica_that_waits_for_its_approval_survives_a_hangup`.
