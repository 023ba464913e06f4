# A drop copy lost the copies in the batch of its revocation

- **Found by:** a model that tested the gateway.
- **Symptom:** Up to 30 fills were missing after a key change under load, without News.
- **Cause:** The new key's stream began after the batch of the old key's last event.
- **Fix:** The gateway reads that batch under both keys, and continues after the last copy that both have.
- **Test:** `drop_copy_continues_within_the_batch_of_its_revocation`.
- **Cost:** None.

Skipping by position would lose copies: a firm's operation shares its position with the next request.
