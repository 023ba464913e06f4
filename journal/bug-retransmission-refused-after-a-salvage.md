# A retransmission is refused after a lossless salvage (open)

- **Found by:** A model that tested salvages and the upgrade.
- **Symptom:** A gateway stopped without a quorum. After a salvage it answered a retransmitted cancel, which it had never received, with 380=0.
  Release 0.3.0 entered it. `kestrel-lab chaos` with `--fix-rate` and `damage-logs` failed on that answer in 3 of 4 runs.
- **Cause:** A recovery batch now skips 2^22 epochs, and `may_lack_refusals` takes a skipped epoch of the control session for unrecorded refusals.
- **Fix:** None, and none was built. Without the skip, epochs of a lost history recur. The skip hides whether the control session had further epochs
  before it, so a gateway that ignored it could execute a request that it has reported as refused. Both are worse than an unknown outcome.
  A fix needs the session's epoch before the salvage, and proof that the salvage lost nothing.
- **Test:** `known_issue_retransmission_after_a_lossless_salvage_is_not_entered`.
