# The backfill never ended over a slow link

**Found by.** A model that fixed the replication.

**How it showed.** In one run at 10 Mbit/s, a new disk was still fetching its archive 40 s after it had become active.
The test then showed that a gap is never filled if every answer takes longer than `backfill_timeout`.

**Cause.** The timeout was fixed, and a late answer was discarded.

**Fix.** It doubles, up to 16 times its value, whenever a gap is given up with more than `f` silent peers.

**Test.** `backfill_ends_although_every_answer_outlasts_the_first_timeout`.

**Cost.** After an outage of most peers, a silent one delays the next pass by up to 32 s for each request to it.
