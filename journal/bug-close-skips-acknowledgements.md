# A closing client skips its acknowledgements

**Found by** a model that tested the clients and connectors.

**Symptom.** With any request unfinished at `client.close()`, the next process recovered results that had been received.

**Cause.** `Driver::close` did not poll a client that had a backlog.

**Fix.** It polls until the cluster has confirmed every acknowledgement, for up to its timeout.

**Test.** `closing_client_acknowledges_its_results_while_requests_are_unfinished`.

**Cost.** None.
