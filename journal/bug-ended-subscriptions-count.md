# Ended subscriptions count against the limit

**Found by** a model that tested the event streams.

**Symptom.** From the 33rd of successive `watch --count` commands on, they failed with "too many subscriptions".

**Cause.** A client without a session exited before it had written its `Unsubscribe` frames, and a replica kept the subscriptions
of a closed link for 5 s.

**Fix.** `Driver::close` writes what is queued, and a replica ends a client's subscriptions when it leaves their link.

**Test.** `subscriptions_end_with_their_link`.

**Cost.** None.
