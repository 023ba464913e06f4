# A liar keeps the event backfill from finishing

**Found by** a model that tested the cluster with lying replicas.

**Symptom.** A liar that offered one empty cursor per request kept a replica with a new disk at "fetching events".

**Cause.** The source was the peer with the least elapsed time, and the correct peers were charged for confirming the liar's
ranges.

**Fix.** A source is charged for its whole attempt, confirmations included. Confirmers are ordered by a time of their own. Plain
rotation would give a slow liar a full timeout in every round.

**Test.** `fast_liar_that_offers_one_cursor_at_a_time_does_not_stall_the_backfill`.

**Cost.** None.
