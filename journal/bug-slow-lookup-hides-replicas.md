# A slow name lookup hides active replicas

**Found by** a model that tested the contracts with the operating system.

**Symptom.** With one name server down, `status` reported 0 of 7 replicas, and an order took 14 s.

**Cause.** The 1 s deadline of a status query included its lookup, and a client looked the names up in turn.

**Fix.** The deadline starts after the lookup. A client looks names up in parallel, and waits only for a quorum or one relay.

**Test.** `test_status_does_not_count_a_slow_lookup_against_its_timeout`.

**Cost.** None.
