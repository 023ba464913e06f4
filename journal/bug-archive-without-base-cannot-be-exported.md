# An archive without a base could not be exported

**Found by.** A model that tested the operator's tools, in two ways.

**How it showed.** After a salvage in a venue that prunes, the recovered replicas failed every export with "it lacks the batches from sequence 1".
After most members had new keys, every replaced disk did the same, while `status --all` passed. The advised prune then erased 6 of 6 unexported trades.

**Cause.** The reader needs a base, and the replica had none. The salvage had imported batches from before the peers' base, so that checkpoint became
only a pin. A base with at most `f` current signers was neither offered nor accepted.

**Fix.** A salvage imports no batch from before the lowest base of the firms, unless the replica's own record begins there. The backfill
accepts a base that `f + 1` members offer. If the peers have pruned the start of the archive and no state there is credible, it writes an empty
base. That has the remedy of a damaged one: a signed log without a checkpoint, which verifies with the earlier logs, and a prune. Such a replica
tells its peers where its archive begins, so the batches survive any number of replaced disks.

**Test.** `empty_disk_imports_no_batch_that_precedes_the_base_of_the_peers`, `batches_after_a_base_of_evicted_keys_stay_exportable_on_new_disks`
and `lost_first_file_does_not_hide_the_batches_up_to_the_base_of_the_peers`.

**Cost and limits.** With an empty base, CSV exports, `data inspect` and `data backup` fail until that log and prune.

**Rejected.** Adopting the peers' later base would [hide unexported batches](bug-fetched-base-hides-batches.md) again.
