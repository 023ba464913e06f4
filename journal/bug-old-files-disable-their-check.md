# Three old salvage files turned off the check for old files

**Found by.** A model that checked the fixes of recovery.

**How it showed.** Five firms recovered the history of a rehearsal.

**Cause.** The rule on the order of files was waived if over `f` files claimed an intact log, which old files do.

**Fix.** The waiver is removed.

**Test.** `old_files_are_outdated_however_many_claim_an_intact_log`.

**Cost and limits.** [Current files can be refused](bug-recovery-refuses-current-files.md) again.
