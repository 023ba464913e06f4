# One replica's attach refusals block the attaches to all others

**Found by** a model that tested the cluster with lying replicas.

**Symptom.** While one liar kept refusing attaches that nobody had sent, clients reported that 0 of 7 replicas were connected.

**Cause.** A route had one retry time for all replicas, and each refusal moved it 100 ms ahead.

**Fix.** A route has one retry time per replica, and a refusal never postpones one that is set.

**Test.** `refusals_of_one_replica_delay_no_attach_to_another`.

**Cost.** None.
