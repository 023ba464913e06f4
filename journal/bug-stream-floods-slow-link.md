# A stream floods a slow link

**Found by** a model that tested the clients and connectors.

**Symptom.** Over 10 Mbit/s, a stream that caught up delayed its client's replies until a live lease lapsed.

**Cause.** Queueing made the subscriber hedge again and again. Each hedge asked the standbys for a new window, while their
previous one was still in transit.
A renewal also acknowledged pages that only other replicas had delivered, which a first fix missed.

**Fix.** After it ends a replica's subscription, the subscriber sends a `Drain`, and subscribes there again only after the
answer, which follows all earlier pages.
It acknowledges to each replica only what that replica has delivered.

**Test.** `slow_link_holds_at_most_one_window_of_each_replica`.

**Cost.** One more message for each dropped source.

## One window of each replica was still too much

A reply could still wait behind 3.5 MiB. At 2 Mbit/s that is longer than a lease, and a live process's order was canceled.

| Option | Result |
|---|---|
| A window that starts at 128 KiB and follows the rate of the acknowledgements | Kept the order at 2 Mbit/s, and lost it at 800 kbit/s. Not kept |
| Renewals that do not wait for their replies | Not built. A relay or liar could hold them back and keep a dead process's lease, and every other reply would still wait |
| The subscriber sets each source's window to what that source has delivered in the last second | Kept |

The windows of all sources and streams then sum to a second of the link, plus about one segment each. The first version also
counted the time in which the application did not read, which on paper held an application that reads every 1.5 s to a page at a time.
So the async client records when each frame arrives. A floor of 4 KiB made a spare source of a current stream wait after 16
batches, so a source that has caught up has 16 KiB.

A page is now acknowledged when the cursor passes its end, as the replica counts it. With a window of one page, counting its
first segment would have left the replica waiting for the next renewal.

On seven replicas, a Python client held a lease and read 60,000 trades through a proxy with one queue for all links (one run each, 30 s):

| Download | Before: the order, and the slowest reply | After |
|---|---|---|
| 2 Mbit/s | Canceled, 26.9 s | Kept, 1.0 s |
| 800 kbit/s | Canceled, 43.0 s | Kept, 1.5 s |
| 200 kbit/s | No reply within 60 s | Kept, 1.7 s |

**Tests.** `pages_in_transit_delay_a_reply_by_less_than_a_lease_on_a_slow_link`, `small_window_gets_one_segment`,
`distant_or_rarely_polled_stream_reaches_the_largest_window`.

**Cost.** `Subscribe` has one more field. A burst on a quiet stream takes five or more further round trips, and over a round trip of
a second or more the window does not grow. A link whose bandwidth drops by a factor of n under load delays replies once by n seconds.
