# A cancel was never sent at a full quota

**Found by.** A model that tested the client libraries.

**How it showed.** With 280,000 unacknowledged orders under a quota of 200,000 results, another session's cancel had no result
after 30 s.

**Cause.** The client's cap counted requests that the replicas defer for ever, and waited for them to complete.

**Fix.** Once the replicas have deferred a request at the cap, a session without cached results may send one. Allowing that always
was rejected, because a busy and healthy client could then be refused.

**Test.** `cancellation_is_sent_while_a_full_quota_defers_the_requests_of_another_session`.

**Cost.** None.
