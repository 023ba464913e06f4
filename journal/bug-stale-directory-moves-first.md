# A stale directory that got the new key first did not yield

- **Found by:** a model that checked the gateway's failovers.
- **Symptom:** The current directory was discarded, and a trader got News instead of its fill.
- **Cause:** Any moved state ended the precedence of later ones.
- **Fix:** A state that has seen a later term of its old key does not.
- **Test:** `stale_directory_that_moves_first_yields_to_the_current_one`.
