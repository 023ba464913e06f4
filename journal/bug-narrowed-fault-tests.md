# Two fault tests had been narrowed

**Found by.** A model that reviewed the history of the tests.

**How it showed.** `log_stops_growing_without_a_checkpoint` no longer compared the log's size after 2 s and after 10 s. `chaos
--kestrel` allowed 180 s without an answer throughout, instead of 60 s.

**Cause.** The first had been rewritten as a bound on segments. The second made room for a salvage, which stops all replicas.

**Fix.** The first has both checks, over the original 10 s. The second allows 60 s, and excludes only the time of a salvage, up to
120 s.

**Test.** Those two.
