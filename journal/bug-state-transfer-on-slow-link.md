# A state transfer over a slow link sent each chunk several times

**Found by.** A model that tested the core under faults.

**How it showed.** A checkpoint of 21 MB took 112 s at 10 Mbit/s.

**Cause.** Each peer was asked again every 250 ms while its chunk was still on its way, and did not count as a source meanwhile.

**Fix.** A peer's timeout doubles, and it is asked again only if its other messages arrive. A chunk in transit holds those back.

**Test.** `chunk_that_is_on_its_way_is_not_requested_again`.

**Other attempts and limits.** With the doubling alone, 12 MB took 40 s at 10 Mbit/s. With both rules, 13 MB took 13 s. One run
each.
