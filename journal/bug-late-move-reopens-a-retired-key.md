# A late moved directory reopens a retired key

- **Found by:** A model that ran fresh seeds of the gateway's simulation. It showed in 1 of 6,000 runs.
- **Symptom:** A key was replaced within a second of its first term. A directory that had moved to it earlier then took its lease, and could take the
  traders from the replacement.
- **Cause:** A state that returns from a later key is recognized by its events after the lease's history cursor. That lease had none yet.
- **Fix:** The retirement gives such a lease the cursor of the retiring state.
- **Test:** `late_moved_directory_does_not_reopen_a_key_that_was_retired_in_its_first_second`.
