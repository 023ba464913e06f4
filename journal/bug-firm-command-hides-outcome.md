# A `firm` command discards an unknown outcome

**Found by** a model that tested the clients and connectors.

**Symptom.** After `firm kill-switch engage` had exited 3, the next `firm` command printed no note, although the request had
executed.

**Cause.** Only the trading commands printed recovered results.

**Fix.** Both kinds print them through one function.

**Test.** `firm_command_shows_the_undelivered_result_of_the_previous_one`.

**Cost.** None.
