# The event backfill dials old addresses for ever

**Found by** a model that tested the contracts with the operating system.

**Symptom.** After four peers had moved by DNS, a replica stayed at "fetching events".

**Cause.** Only a dialer's own timeout of 3 s started a new lookup, and the backfill gave up after 1 s.

**Fix.** The timeout of a `BlockingLink` and a failed fetch of configurations also start one.

**Test.** `name_is_resolved_again_after_the_timeout_of_a_blocking_link`.

**Cost.** None.
