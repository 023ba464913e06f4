# An executed order exits 1 if its result cannot be written

**Found by** a model that tested the client library and the commands.

**Symptom.** `order buy > /dev/full` exited 1, like a rejected order, and left no note.

**Cause.** The write error had the general exit status, and the result was acknowledged on arrival.

**Fix.** A result or receipt that cannot be written gives status 3, and stays unacknowledged for `order resume`.

**Test.** `result_that_cannot_be_written_has_an_unknown_outcome_and_a_note`.

**Cost.** None.
