# Duplicate answers prolong a view change over a slow link (partly fixed)

**Found by.** A model that checked the fixes of the consensus.

**How it showed.** With two replicas down and a third 6 to 8 MiB behind, a view change took 36 s at 10 Mbit/s and 247 s at 4
Mbit/s, 6 to 15 times one transfer.

**Cause.** Each expired fetch asked the next peer for the same batches, and old heartbeats made that peer look ready. One sender's
backlog grew to 27 MB, which closed its link.

**Fix.** A peer is asked again only once it has answered, or a heartbeat shows that it had the request. That bounds the backlog to
one answer per peer.

**Test.** `peer_is_not_asked_again_while_its_answer_waits_in_a_slow_link`, and
`known_issue_every_peer_sends_the_same_batches_over_a_slow_link` for the rest.

**Other attempts and limits.** The view change has not become measurably faster, because every peer still sends the same batches:
10 MiB took 70 s at 10 Mbit/s, and 7 MiB over 150 s at 4 Mbit/s. A shorter silence timeout for peers that had been asked did not
even bound the backlog.
