# A busy asyncio `DepthFeed` blocks its event loop

**Found by** a model that tested the clients and connectors.

**Symptom.** While updates kept arriving, no other task ran for up to 15 s.

**Cause.** A read whose output is ready does not suspend.

**Fix.** `read_updates` yields to the event loop first.

**Test.** `test_busy_depth_feed_lets_other_tasks_run`.

**Cost.** None.
