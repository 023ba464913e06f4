# A salvage restored a history that an earlier release had abandoned

**Found by.** The model that fixed [the same case with a recovery batch](bug-second-salvage-restores-old-history.md), as a limit of that fix.

**How it showed.** An old disk held 600 batches, and the current ones 60 of another history. The 600 were recovered, without a reported loss.

**Cause.** No file linked the two, and earlier releases wrote no recovery batch. A step back of the clocks leaves the same files, so the
longer history was preferred. Preferring the later timestamp [had lost requests too](bug-salvage-drops-checkpoint-after-clock-step.md).

**Fix.** The recovery no longer guesses. Rules never decrease, so a longer history with older rules is abandoned. A longer one under
rules version 4 is current if the shorter one has no recovery that it lacks. Otherwise the recovery is refused, names the holders of
both, and needs `--trust`.

**Test.** `histories_of_earlier_releases_that_no_file_links_are_refused_until_one_is_trusted`.
`checkpoint_is_used_although_an_unlinked_earlier_batch_has_a_later_timestamp` had the same input and expected the guess; it now uses rules version 4.

**Cost and limits.** A salvage of an earlier release's history needs `--trust` if a replica has been down since before a step back of the clocks.
