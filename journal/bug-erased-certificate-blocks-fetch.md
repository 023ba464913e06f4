# A certificate of erased batches blocked every other fetch

**Found by.** A model that tested the cluster with lying replicas.

**How it showed.** After all replicas had crashed, a liar sent two of them a commit proof, and the certificate of a later batch
that the crash had erased everywhere. Both stayed `starting`, and the cluster gave no answer in 30 s.

**Cause.** A fetch named only the first missing history, which was the certificate's. A lying primary could also make a replica
drop its fetched batches, by filling the buffer of proposals.

**Fix.** Each round of fetches over the peers names another missing history. A full buffer drops the proposals first.

**Test.** `certificate_of_a_batch_that_nobody_holds_does_not_block_other_fetches`,
`flood_of_proposals_does_not_discard_fetched_batches`.

**Other attempts and limits.** Letting a starting replica send timeouts was considered, and is not needed once it can catch up.
