# A replica that was down during its move never started

**Found by.** A model that tested administration.

**How it showed.** Each start failed to listen at the old address.

**Cause.** A member chose its address before it had asked for newer configurations.

**Fix.** It fetches the chain once before that.

**Test.** `replica_that_was_down_during_its_move_listens_at_the_new_address`.

**Cost and limits.** A start waits for the 500 ms timeout if a peer hangs.
