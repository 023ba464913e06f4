# A drop copy whose successor was registered late had a silent gap

- **Found by:** a model that tested the gateway.
- **Symptom:** A fill between the revocation and `firm drop-copy` was missing, without News.
- **Cause:** Nothing in a stream showed when its copies began or ended.
- **Fix:** The book emits `DropCopyStatus`, and the session gets a News message for it. The copies themselves were never produced.
- **Test:** `drop_copy_gets_news_for_a_time_in_which_its_key_had_no_copies`.
- **Cost:** A new event under rules version 4.
