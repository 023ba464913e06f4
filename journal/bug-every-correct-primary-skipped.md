# Two liars had every correct primary skipped

**Found by.** A model that tested the cluster with lying replicas.

**How it showed.** The liars made three correct replicas each see another pair as slow, and timed out every correct primary's
view. No request was answered in 40 s and 700 views.

**Cause.** Each replica skipped up to `f` primaries of its own choice, and one such timeout with those of `f` liars ends a view.

**Fix.** A replica skips a slow or penalized primary only while fewer than `f` available primaries have had a short view in the
last cycle, whoever ended it. `docs/protocol.md` has the argument under Progress.

**Test.** `replicas_that_see_different_peers_as_slow_do_not_skip_every_correct_primary`. The liar led 95% of the time without the
fix. Seeded runs now include such liars.

**Cost.** For one cycle after `f` short views, as after a rolling restart, a slow or penalized primary gets its term.
