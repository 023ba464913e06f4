# A read command keeps the last session of a quota

**Found by** a model that checked a record of requests.

**Symptom.** After `market`, an order or a mass cancel was refused for the `sessions` quota.

**Cause.** The session of the reads stays open.

**Fix.** Reads use [no session](bug-readers-of-clients-fill-quota.md).

**Test.** `reads_take_no_session_of_the_quota`.

**Earlier attempt.** A command whose session was refused closed that of the reads, which did not help other programs.
