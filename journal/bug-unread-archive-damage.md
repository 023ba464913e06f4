# Damage in an old archive block went unnoticed

**Found by.** A model that checked the project against its promises.

**How it showed.** Exports failed, and the error did not name `data repair`.

**Cause.** A replica read an old block only for a peer.

**Fix.** It reads its archive at one block per 250 ms, and fetches a block with wrong contents again. An unreadable one is
logged and left, because the error may pass. The export's error names the repair.

**Test.** `damaged_block_that_nobody_reads_is_found_and_fetched_again`.

**Cost and limits.** About 2 MB/s of reads during a pass. A damaged base still needs the next prune, and an archive that
nobody prunes still fills the disk.
