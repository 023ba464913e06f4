# A primary censored everyone behind a full window

**Found by.** A model that tested the cluster with lying replicas.

**How it showed.** It kept the speculation window full of its own costly requests. A rival's cancel was not ordered for 10 s, and
its lease lapsed.

**Cause.** With a full window and a busy executor together, a backup counted none of a forwarded envelope's wait. The primary
controls both.

**Fix.** That time counts toward censorship once two batches have overtaken the envelope, as it does with a busy executor alone.

**Test.** `primary_that_censors_behind_a_full_window_and_busy_executors_is_replaced`.

**Other attempts and limits.** The next primary must still wait until the liar's window has executed. At load
averages of 100 to 140 on 32 cores the cancel took 3.1, 4.2 and 4.4 s. Of the 4.2 s, the detection took 1.1 s. One run at about 190
took 11.8 s, probably because a backup does not count its own stalls; its logs were not kept. A smaller bound on the unexecuted batches
that a backup votes for was rejected on paper: a correct primary's waiting proposals would count as overtaking.
