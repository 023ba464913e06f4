# A start with an unregistered key canceled the working key's orders

- **Found by:** a model that tested the connectors.
- **Symptom:** The orders were canceled, and then the start failed.
- **Cause:** The new key was first used after the cancellation.
- **Fix:** The replacement opens a session under the new key before anything else.
- **Test:** `start_that_cannot_continue_the_sessions_cancels_no_order`.
- **Cost:** None.
