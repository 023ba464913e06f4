# Lagging replicas end a successor's stream

**Found by** a model that tested the event streams.

**Symptom.** Restoring the replicas in turn ended `watch executions --predecessor` with `Revoked`.

**Cause.** A replica that has not reached the succession refuses the topic. The subscriber kept each refusal for ever, so three at
different times added up to `f + 1`.

**Fix.** A refusal lasts only until that replica's next answer or its silence. The topic `Predecessor` needs `2f + 1` at once.

**Test.** `refusals_of_replicas_that_lag_in_turn_do_not_end_a_successors_stream`.

**Cost.** None.
