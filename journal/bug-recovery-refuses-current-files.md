# A recovery refused current salvage files

**Found by.** A model that checked the fixes of storage.

**How it showed.** Three firms without `progress` wrote their files 4 s after the four others, and were refused.

**Cause.** The [rule on the order of files](bug-rehearsal-files-pass-as-current.md) applied whatever the number of intact
logs.

**Fix.** It applies only with at most `f` intact logs. With more, every quorum includes one.

**Test.** `files_may_be_written_in_any_order_if_every_quorum_has_an_intact_log`.

**Cost and limits.** With at most `f`, the order still matters, and the manual states it.
