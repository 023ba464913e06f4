# Labels are encrypted for an evicted firm key

**Found by** a model that tested the trade record.

**Symptom.** Clients that started after their firm's key was replaced sent labels that the evicted key could decrypt.

**Cause.** The label key was derived once, possibly before the client had fetched the latest configuration.

**Fix.** No session opens in a configuration that the client lacks, and the label key follows each new configuration, also in a
running client.

**Test.** `session_does_not_open_in_a_configuration_that_the_client_lacks`, `labels_follow_a_change_of_the_firm_key`.

**Cost.** The readers need the new label keys from the approval on, not only from the clients' restart.
