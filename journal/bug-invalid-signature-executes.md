# An envelope with valid MACs and an invalid signature can execute (open)

- **Found by:** the models that designed it, as a stated limit.
- **Symptom:** A lying primary orders such an envelope of a lying client. It executes, and `audit verify` lists it with status 4.
- **Cause:** A backup accepts a client's MAC in place of its signature (rule A2).
- **Effect:** No request is forged, lost or answered wrongly. A MAC covers the envelope and its signature, and only the client and one replica hold its key. A final batch has a correct voter, so the named client did send it. What is missing is a proof of that for someone who does not trust the quorum.
- **Attempt:** Backups that verify every signature were built and [measured earlier](commit-path.md#client-authentication): with 1,000 keys the median rose from 47 to 464 ms, and the cluster completed 126,000 of 150,000 requests/s. That is below the required load, so it was not repeated. A check after the vote is too late, because the request may be complete.
- **Tests:** `forged_request_never_executes` and `sample_finds_an_invalid_signature_that_a_primary_has_ordered_for_its_own_client` show both sides of the limit.
