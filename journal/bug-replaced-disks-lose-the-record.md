# Replacing disks in turn erased unexported trades

**Found by.** A model that tested storage and recovery.

**How it showed.** In a cluster that prunes, 453 of 704 trades were in no export after seven replacements.

**Cause.** A peer that had pruned a gap's first batch answered nothing, so the whole gap was skipped. No peer served its
base, and `status --all` ignored the archive.

**Fix.** Such a peer offers its base. The replica fetches the later batches and then the lowest base, which becomes a pin if
it would hide batches. `status --all` fails until every peer has answered.

**Test.** `new_disk_fetches_the_base_and_the_later_batches_of_pruned_peers`,
`fetched_base_does_not_hide_batches_that_the_peers_have_pruned`.

**Cost and limits.** Three new peer messages and a status field. `status --all` takes as long as the backfill.
