# Each hedge returns a distant stream to the smallest window

**Found by** a model that checked the fixes of the event streams. The adaptive window of `bug-stream-floods-slow-link.md` caused it.

**Symptom.** Over an unlimited link with a round trip of 600 ms, `watch trades` fell behind 1,500 trades/s. After 25 s it had
17,887 of 37,318. In another run it had 13,444 after 40 s. With the fixed window it kept up, even at 1.1 s.

**Cause.** Distant sources differ by up to a round trip, so the subscriber hedges often. It then prefers the former standbys,
whose windows begin at 4 KiB again.

**Fix.** Each selected source begins with the largest window that any source has reached.

**Failed attempt.** Raising only the windows of the sources that send events gained little in the simulation with stalls. A digest
costs as much of a window as its events do, so the other sources still limited the stream.

**Test.** `distant_stream_keeps_its_window_across_hedges`. Without stalls the simulated sources stay in step, and nothing shows.

**Cost.** On a simulated link of 2 Mbit/s, the longest wait of a reply rose from 1.2 s to 1.9 s.
