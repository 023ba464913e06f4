# A standby that started first with the new key made the real state be discarded

- **Found by:** a model that tested the gateway.
- **Symptom:** The old key's last fill and cancellation were never reported.
- **Cause:** Only a denied CompID kept an empty directory from the lease, and a moved state that saw a renewal was cleared.
- **Fix:** The lease and the notes say whether a trader has logged on. A moved state takes the lease at once from an unused holder, and from one that started without a moved state. A [first version](bug-stale-directory-deposes-moved-gateway.md) went by its unconfirmed reports.
- **Test:** `standby_that_starts_first_with_the_new_key_yields_to_the_moved_state`.
- **Cost:** A trader who has logged on to the early standby goes through one failover. The notes gain a field.

Making the standby wait needs to know that a move is coming, which no state says for a drop copy. It would also keep an empty directory from replacing a lost one.
