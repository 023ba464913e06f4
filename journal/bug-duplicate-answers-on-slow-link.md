# Duplicate answers prolong a view change over a slow link

**Found by.** A model that checked the fixes of the consensus.

**How it showed.** With two replicas down and a third 6 to 8 MiB behind, a view change took 36 s at 10 Mbit/s and 247 s at 4
Mbit/s, 6 to 15 times one transfer.

**Cause.** Each expired fetch asked the next peer for the same batches, and old heartbeats made that peer look ready. One sender's
backlog grew to 27 MB, which closed its link.

**Fix.** A peer is asked again only once it has answered, or a heartbeat shows that it had the request. That bounds the backlog to
one answer per peer.

Every peer still sent the same batches, so a replica also measures its own link: while an answer is in transit, it asks nobody else for twice the
time that the answers or heartbeats of `f + 1` peers take. Liars alone cannot raise that time, and each can use it once per round, for at most 6 s.

**Test.** `peer_is_not_asked_again_while_its_answer_waits_in_a_slow_link`, and
`slow_link_carries_one_answer_at_a_time`. On real processes, with two replicas down and a third 6 MiB behind at 10 Mbit/s, the next
answer took 6.2 s with the second rule and 64.9 s without it (one run each).

**Other attempts.** The first rule alone made the view change no faster. A shorter silence timeout for peers that had been asked did not even bound the
backlog. Without the heartbeats' round trips, the first `f + 1` fetches of each catch-up still went out together.
