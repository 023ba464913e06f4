# The test of lying primaries failed on a loaded machine

**Found by.** A model that ran the tests at a load average of 100.

**How it showed.** `lying_primaries_lose_no_request` failed now and then, without losing a request.

**Cause.** The test's. It required that the view which it had just seen ends for the lie, and read only each backup's first
suspicion. A stall or the scheduled rotation can end that view first. With four copies on one CPU, all four failed with no
suspicion of a fault in the logs, which leaves the rotation.

**Fix.** It also reads the `halted` events. If the view ends for another reason within 3 s of the lie, the next primary lies too,
and must be detected. A liar that stays undetected for longer fails the test at once.

**Test.** That one.
