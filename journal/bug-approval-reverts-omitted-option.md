# A pending approval reverted a later change

**Found by.** A model that tested the firms' commands.

**How it showed.** Four firms approved a tick size, and a quorum then narrowed the band. The four could not withdraw, and one more
approval restored the old band.

**Cause.** The command filled omitted options with the values of that moment.

**Fix.** `ChangeRules` holds only the named values, and the book merges them at its execution. An executed operation discards the
pending ones of the same setting. Discarding alone would have left a race between a command's read and its approval. The command
joins an approval that names every value if that has more support, so those of release 0.3.0 can still be completed.

**Test.** `pending_approval_reverts_no_later_change`.

**Cost.** It needs rules version 4. All firms must name the same options.
