# A failed write of an event block is never repaired

**Found by** a model that followed up other testers' leads.

**Symptom.** After 3 s of write errors on four replicas, `status --all` passed, and replacing the disks in turn lost the trade.

**Cause.** The failure was only logged, and the manifest named the unwritten block.

**Fix.** The manifest names only written blocks. A failed one stays in memory, and the backfill repeats the write, or a failed
sync or manifest, until it succeeds. The history counts as incomplete meanwhile.

**Test.** `failed_writes_and_syncs_are_reported_and_repeated_even_if_no_peer_has_succeeded`.

**Cost.** Up to 64 MiB of memory while writes fail. Further blocks are fetched from the peers.
