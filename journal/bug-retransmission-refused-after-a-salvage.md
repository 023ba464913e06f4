# A retransmission was refused after a lossless salvage

- **Found by:** A model that tested salvages and the upgrade.
- **Symptom:** A gateway stopped without a quorum. After a salvage it answered a retransmitted cancel, which it had never received, with 380=0.
  Release 0.3.0 entered it. `kestrel-lab chaos` with `--fix-rate` and `damage-logs` failed on that answer in 3 of 4 runs.
- **Cause:** A recovery batch moved every session to one higher epoch. `may_lack_refusals` counts the control session's openings by its epoch, and took
  the jump for refusals without a note.
- **Fix:** A surviving session skips a multiple of 2^22 epochs, so the remainder still counts the openings that the history has kept.
  Ignoring every jump would have hidden a suspension before the salvage.
- **Tests:** `retransmission_after_a_lossless_salvage_is_entered`, `salvage_does_not_hide_a_refusal_that_an_older_directory_lacks`,
  `recoveries_skip_whole_strides_of_epochs_and_closing_lowers_none`.
- **Cost:** A recovery uses twice as many epochs, so the floor reaches its limit after 256. If a salvage loses a suspension and the directory is also
  replaced by a copy from before it, nothing records its refusals, as in release 0.3.0.
- **Also:** With that answer gone, `chaos` still failed, because the checker's own session rules knew no recovery, and ignored every session that opened after
  one. They now follow it (`sessions_that_open_after_a_recovery_execute`), and three runs with four salvages each passed.
