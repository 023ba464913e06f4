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

**Cost.** One more message for each dropped source. A reply can still wait behind one window of each replica, 3.5 MiB in all.

**Open.** At 2 Mbit/s that is longer than a lease: in one run, a live process's order was canceled after 9 s
(`known_issue_pages_in_transit_drain_within_a_lease_at_2_megabits`). A replica window that starts at 128 KiB and follows the rate of
the acknowledgements was built. In one run each, it kept the order at 2 Mbit/s, and lost it after 8 s at 800 kbit/s. It was not kept: it
only moves the limit, and its effect on bursts over distant links is unmeasured.
