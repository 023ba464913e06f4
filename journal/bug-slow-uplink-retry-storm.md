# A burst over a slow uplink starts a retry storm

**Found by** a model that tested the limits of scale.

**Symptom.** Over 200 kbit/s, a few hundred of 4,000 orders completed in two minutes.

**Cause.** Each view sent a whole window again, with copies for all replicas. Once the queue was longer than a term, every
envelope arrived after its view.

**Fix.** A second window survives view changes. It begins at 16 KiB, grows to the bytes that have completed without delay within one second,
and falls to an eighth when a view ends with envelopes older than 1 s. It also limits an envelope's size. Until the uplink has shown 128 KiB/s, no envelope of 4 KiB or more
is copied to the backups, and one with a lost request stays small. Through a proxy of 200 kbit/s, 4,000 orders took 7.4 s instead of 63 s.

**Test.** `backlog_drains_over_an_uplink_whose_queue_outlasts_a_view`, `first_burst_fits_one_view_of_a_slow_uplink`, `copies_take_little_of_a_slow_uplink`.

**Cost.** A client's first large burst, and the first after an outage of over 1 s, take up to about eight more round trips while the window doubles.
`backlog_of_an_outage_is_sent_within_an_eighth_of_the_window` therefore opens that window first. Until the uplink has shown its rate,
the backups time the primary on a large envelope only by the sample of one in 64, and by the probes.

**Long round trips.** A model that checked the fix found that the window never grew at a latency of 1.1 s: 9,249 orders completed in 50 s, where
12,000 had taken 4.7 s. The second now counts from the client's shortest latency, at most 2 s
(`window_grows_over_a_long_round_trip_but_not_behind_a_queue`). A latency that rises by over 1 s later, as in that check, still passes for a queue, and keeps the window as it is.

**Earlier attempt.** A window that began unlimited let the first burst out with its copies: 4,000 orders took 99 s and 2.5 MB. One that added every
completion for ever would do the same after a long time of light traffic. Withholding the copies whenever the window is small turned them off for every
client with little traffic, which a chaos run noticed. The small window alone took 28 s, because each of its slow envelopes
was copied. A slow uplink of a relay was not tested.
