# A burst over a slow uplink starts a retry storm

**Found by** a model that tested the limits of scale.

**Symptom.** Over 200 kbit/s, a few hundred of 4,000 orders completed in two minutes.

**Cause.** Each view sent a whole window again, with copies for all replicas. Once the queue was longer than a term, every
envelope arrived after its view.

**Fix.** A second window survives view changes. It falls to an eighth when a view ends with envelopes older than 1 s, and grows
with each faster completion. It also limits an envelope's size, and while it is small the client sends no copies.

**Test.** `backlog_drains_over_an_uplink_whose_queue_outlasts_a_view`.

**Cost.** After an outage of over 1 s, the window doubles per round trip from at least 4 KiB. The first burst must still drain:
in one run, the 4,000 orders took 99 s and 2.5 MB.

**Open.** The client sends the first burst, with its copies, before it knows the link's rate
(`known_issue_first_burst_fits_one_view_of_a_slow_uplink`). The requests are late, and none is lost. A small first window would
cost every client's first burst several round trips, and was not built. A slow uplink of a relay was not tested.
