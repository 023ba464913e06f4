# A primary censored everyone behind a full window

**Found by.** A model that tested the cluster with lying replicas.

**How it showed.** It kept the speculation window full of its own costly requests. A rival's cancel was not ordered for 10 s, and
its lease lapsed.

**Cause.** With a full window and a busy executor together, a backup counted none of a forwarded envelope's wait. The primary
controls both.

**Fix.** That time counts toward censorship once two batches have overtaken the envelope, as it does with a busy executor alone.

**Test.** `primary_that_censors_behind_a_full_window_and_busy_executors_is_replaced`.

**Other attempts and limits.** The next primary must still wait until the liar's window has executed.
