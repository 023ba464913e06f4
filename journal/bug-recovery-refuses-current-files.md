# A recovery refused current salvage files

**Found by.** A model that checked the fixes of recovery.

**How it showed.** Three firms without `progress` wrote their files 4 s after the four others, and were refused until those
had written and sent their files again.

**Cause.** Such a replica cannot tell those files from [the files of a rehearsal](bug-rehearsal-files-pass-as-current.md). In
one execution the cluster stops at T, firm 5 writes its file, and firm 0 writes its own later. In the other, the cluster trades
between the two files. Firm 0 has the same inputs in both, so it needs one more message to accept the first and refuse the second.

**Fix.** Every `data recover` writes that message, `confirmation-N.salvage`: the digests of the files that it has read, and the history
that they give together with the firm's disk as it is now. Firm 0's own file is the nonce. The order of the files no longer matters.

The rule also covers two cases that passed before: an old file that claims no intact log, and a directory in which the replica's
own file is old too.

**Test.** `earlier_file_is_accepted_once_its_firm_confirms_the_same_files_and_history`,
`files_of_an_earlier_incident_are_outdated_although_they_claim_no_intact_log` and
`files_of_a_rehearsal_are_outdated_although_the_own_file_is_among_them`.

**Cost and limits.** Such a firm needs one more exchange, of files of under 1 kB.

**Failed attempts.** Accepting the files if over `f` claim an intact log [lost completed
orders](bug-old-files-disable-their-check.md). Requiring confirmations from every firm would make `progress` unnecessary, but
breaks every script that runs the documented commands once.
