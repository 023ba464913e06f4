# Each view restarted the fetch of the start history

**Found by.** A model that tested the consensus under faults.

**How it showed.** With two replicas down and a third 6 MiB behind on a link of 40 Mbit/s, no view started in 45 s.

**Cause.** Entering a view dropped every batch that was not in the log, and a start history is stored only once it is whole. The
round trip also counted peers that were down, so the timers ignored the slow one.

**Fix.** Fetched batches outlast a view change, within the same bound, and the latest start history stays a target of fetches. The
round trip is that of the reachable peers.

**Test.** `view_change_ends_although_a_needed_replica_fetches_the_start_history_over_several_views`.

**Other attempts and limits.** The original case then took 15 s at a load average of 100, with 12 useful answers instead of 80.
