# A drop copy gateway took over a trading gateway's directory, and canceled its orders

- **Found by:** a model that followed the manual.
- **Symptom:** With the default `state_directory` in both files, 10 of 10 resting orders were canceled.
- **Cause:** Any other `client` counted as a replacement of the key.
- **Fix:** The configuration must continue a used session of the directory, with the same role, and a drop copy key cannot replace one that trades.
- **Test:** `start_that_cannot_continue_the_sessions_cancels_no_order`.
- **Cost:** A key and all session ids cannot change in one start.

A setting `previous_client` would be explicit, but breaks the documented procedure.
