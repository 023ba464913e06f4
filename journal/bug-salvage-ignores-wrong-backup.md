# `data salvage --backup` ignored a wrong directory

**Found by.** A model that tested the operator's tools.

**How it showed.** With the parent of `data/` as the backup, the cluster restarted without its orders.

**Cause.** Any existing directory was accepted.

**Fix.** One without a replica's subdirectories is refused.

**Test.** `salvage_refuses_a_backup_directory_without_replica_data`.
