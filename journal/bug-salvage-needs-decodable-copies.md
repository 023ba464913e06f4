# A salvage lost a batch of which six disks held every byte

**Found by.** A model that tested storage and recovery.

**How it showed.** With another sector of one batch zeroed in each log, 0 of 250 orders survived.

**Cause.** The majority was taken over decoded batches, and damage to a length prevents decoding.

**Fix.** Salvage files hold the raw bytes that fail a checksum. The recovery aligns the copies by shared 8-byte windows,
takes the majority, and decodes last. Damaged manifests are merged too.

**Test.** `batch_is_restored_from_three_copies_that_need_not_decode`,
`manifest_is_restored_from_copies_that_are_damaged_at_different_offsets`.

**Cost and limits.** Salvage files have a new item. Aligning by the parent digest alone was rejected, because that can be the
damaged part. Archive blocks are compressed with different boundaries on each disk, so damage there can still spoil the rest
of that copy.
