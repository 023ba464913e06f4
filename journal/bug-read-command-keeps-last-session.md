# A read command keeps the last session of a quota

**Found by** a model that checked a record of requests.

**Symptom.** After `market`, an order or a mass cancel was refused for the `sessions` quota.

**Cause.** The session of the reads stays open.

**Fix.** A command whose session is refused closes that one, and tries again.

**Test.** `session_of_reads_closes_for_an_order_at_a_full_quota`.

**Cost.** Until then, it counts against the quotas, also for other programs.
