# A moved state answers an executed request with 380=4

- **Found by:** A model that ran fresh seeds of the gateway's simulation. It showed in 1 of 2,400 runs, with a short history.
- **Symptom:** A directory with a pending order moved to a key whose standby had executed that order. The trader was told that it had not executed.
- **Cause:** The rebuild had omitted the order's events, and a request that was still pending after it counted as unexecuted.
- **Fix:** A state that lacks both refusals and some uses of ClOrdIDs answers its pending requests with 380=0.
- **Test:** `moved_state_does_not_call_a_request_unexecuted_that_its_rebuild_has_omitted`.
- **Cost:** A session that has forgotten ClOrdIDs gets 380=0 there, even if 380=4 would be true.
