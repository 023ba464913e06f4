# A subscriber stays at a relay that reaches two replicas

**Found by** a model that tested the event streams.

**Symptom.** Subscribers behind a relay that had lost five replicas got no further event, and never failed over.

**Cause.** A stall is reported when `f + 1` sources are silent, which takes 350 ms. Each hedge ended after 100 ms, and reset their
counts.

**Fix.** A hedge lasts until the stream advances ([the same cause](bug-distant-subscriber-hangs.md)), so the silence is counted.

**Test.** `subscriber_reports_a_stall_if_its_route_reaches_only_two_replicas`.

**Cost.** None.
