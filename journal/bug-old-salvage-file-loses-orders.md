# An old salvage file lost orders if `progress` was rolled back

**Found by.** The model that fixed [the files of a rehearsal](bug-rehearsal-files-pass-as-current.md), as a limit of that fix.

**How it showed.** Five firms with empty disks and an old `progress` recovered from two files of a rehearsal. They formed a
quorum, and finalized batches that conflicted with those on the two intact disks.

**Cause.** Only times stood between an old file and a lifted fence. No offline check can do better: with a rolled-back
`progress`, the inputs of `data recover` equal those after an incident at the time of the rehearsal.

**Fix.** The decision no longer rests on that check. The waiver names the firms whose files were used, and a start in the view of the
recovery waits for their startup answers (rule R1). Those carry a fresh nonce and each peer's proofs. A later history is then
fetched, and fences the replicas that signed it and have forgotten it (R2).

**Test.** `recovery_from_old_files_answers_nothing_and_loses_nothing`. Without the wait, the simulator reports two conflicting
complete histories.

**Cost and limits.** After a salvage, the cluster resumes only once all firms have started, unless `--ignore-peers` was given.
`data recover` itself still accepts the old file in this case, and the firms then have to repeat the salvage. See
`known_issue_old_salvage_file_passes_if_the_progress_time_is_as_old`.
