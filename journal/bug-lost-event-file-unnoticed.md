# A lost event file is not noticed

**Found by** a model that tested the event streams.

**Symptom.** Replicas lost `streams/blocks` in turn. `status --all` passed each time, and in the end the trades were gone.

**Cause.** The manifest was trusted. Damage became a gap only when a subscriber read the block.

**Fix.** The backfill verifies every block's checksum before it reports a complete history, again after any failed file operation,
and 256 blocks a minute otherwise. A block with an I/O error is removed only once the peers can replace it, because they may have
the same temporary fault.

**Test.** `lost_or_zeroed_block_file_is_fetched_again_without_a_reader`, `temporary_read_errors_on_all_disks_discard_no_block`.

**Cost.** After a restart, `status --all` waits until the event file has been read once, at half of one thread's time.
