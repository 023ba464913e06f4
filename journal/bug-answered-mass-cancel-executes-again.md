# An answered mass cancel executes again

- **Found by:** A model that checked clients' histories against the promises.
- **Symptom:** One takeover answered a half-executed mass cancel with 380=0. The next one continued it, and canceled a newer order.
- **Cause:** Every replay of a page made the request pending, and the cluster had no record of the answer.
- **Fix:** The note has the position of such an answer, and the event of any later request also ends the mass cancel.
- **Test:** `answered_mass_cancel_cancels_no_later_order_at_the_next_takeover`.
- **Cost:** Gateway state version 5.
