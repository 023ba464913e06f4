# A liar made a replica write an unreadable archive block

**Found by.** A model that tested the cluster with lying replicas.

**How it showed.** A lying primary sent 55 MiB without proofs to a restarted replica, which then no longer started.

**Cause.** Any batches that led to a pending proof became one run.

**Fix.** Finalization, fetched runs and the backfill share `is_within_run_limits`.

**Test.** `batches_that_exceed_one_run_wait_for_an_earlier_proof`.
