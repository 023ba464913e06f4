# A full standard error stopped a replica

**Found by.** A model that tested what the system assumes of its environment.

**How it showed.** Three such replicas stalled the cluster.

**Cause.** Each log line was written by the thread that logged it.

**Fix.** Services log through the bounded, lossy queue of `tracing-appender`, and wait at most 3 s for it at their exit.

**Test.** `replica_whose_standard_error_is_full_votes_and_stops`.

**Cost and limits.** Lines beyond 16,384 are dropped, and SIGKILL loses the queued ones.
