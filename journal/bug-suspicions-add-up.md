# Unrelated suspicions added up, and replaced a correct primary

**Found by.** A model that measured the cluster with 0.1% packet loss.

**How it showed.** One of 77 terms ended early.

**Cause.** A backup's timeout counted for the rest of the view, so three disturbances that were seconds apart ended it.

**Fix.** While at most `f` replicas have timed a view out, a suspicion of silence or delay ends after two censorship timeouts, and
the peers forget a timeout that is no longer repeated.

**Test.** `suspicions_of_single_backups_at_different_times_do_not_add_up`. The run with packet loss was not repeated.

**Other attempts and limits.** A primary's first stall of 41 to 80 ms still replaces it. No backup can tell that from a crash
within the 45 ms in which a crashed primary must be replaced.
