# A stream's window stays small over a round trip of a second or more

**Found by** a model that checked the fixes of the event streams. The adaptive window of `bug-stream-floods-slow-link.md` caused it.

**Symptom.** Over an unlimited link with a round trip of 1.1 s, `watch trades` got about 150 trades/s, and had 6,299 of 37,359 after
40 s. With the fixed window it had all. No event is wrong or silently missing, but the subscriber can fall behind the retention.

**Cause.** A window is what its source has delivered in one second, so it cannot tell a long round trip from a queue.

**Open.** No fix was built. One would add the shortest round trip to that second. A sample that is taken behind another stream's pages
is too long, however, and could let replies wait beyond a lease again.

**Test.** `known_issue_stream_window_stays_small_over_a_long_round_trip`.
