# A recovery refuses current salvage files

**Found by.** A model that checked the fixes of recovery.

**How it showed.** Three firms without `progress` wrote their files 4 s after the four others, and were refused.

**Cause.** Such a replica cannot tell those files from [the files of a rehearsal](bug-rehearsal-files-pass-as-current.md).

**Fix.** None. Accepting them if over `f` claim an intact log was tried, and [lost completed
orders](bug-old-files-disable-their-check.md). The refusal loses nothing, and names the firms that must write again.

**Test.** `known_issue_current_salvage_file_is_refused_if_a_new_disk_writes_its_own_later`. A fix must also pass
`old_files_are_outdated_however_many_claim_an_intact_log`.
