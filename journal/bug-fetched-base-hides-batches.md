# A fetched base hid intact, unexported batches

**Found by.** A model that checked the fixes of storage.

**How it showed.** After damage to its first block, a replica skipped and then pruned 146 of 381 trades.

**Cause.** The fix for [replaced disks](bug-replaced-disks-lose-the-record.md) adopted a base for any leading gap, however
far after it.

**Fix.** A base must cover exactly that gap. Any other becomes a pin.

**Test.** `lost_first_file_does_not_hide_the_batches_up_to_the_base_of_the_peers`.
