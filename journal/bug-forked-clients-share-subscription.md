# Forked clients share a subscription

**Found by** a model that tested the contracts with the operating system.

**Symptom.** An executions stream lost fills, and delivered the public trades of a sibling process instead.

**Cause.** Both processes drew the same subscription id from a generator that survives a fork. The replica took the second request
for a renewal, and a page names only its id.

**Fix.** The id comes from the operating system, and `Subscriber::new` mixes the topic into it, so equal random values still give
each topic its own pages. A topic field in each page would do the same, at the cost of a format change.

**Test.** `subscribers_with_equal_ids_get_only_the_events_of_their_topics`.

**Cost.** None.
