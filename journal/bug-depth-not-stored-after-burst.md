# The depth stream is never stored again after a burst

**Found by** a model that tested the event streams.

**Symptom.** After one interval with over 12 MiB of depth updates, every restart lost all depth events.

**Cause.** The 48 waiting blocks stayed in memory, so the first block of each later interval counted as another overflow.

**Fix.** Only the blocks of the current interval decide whether the waiting ones are written.

**Test.** `public_state_is_stored_again_after_a_burst`.

**Cost.** None.
