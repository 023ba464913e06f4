# A quorum of evicted keys deceives a party that knows no later configuration (open)

- **Found by:** the models that designed it, as a stated limit.
- **Symptom:** With five keys of one old configuration, a forged history verifies for a client, an auditor or an empty replica whose files end at that configuration.
- **Cause:** Keys can sign for ever, and the party has no other source of trust than those keys.
- **No fix without a new feature:** The holder can run a cluster in which the eviction never happened. Every byte that the party then receives is one that a true cluster could have sent, so a check that refuses it also refuses every cluster without a change. Asking all addresses does not help an offline verifier, and a client must work with two of seven silent. A fix needs keys that evolve and erase their past, which a stolen copy defeats, or a fresh statement from outside the cluster.
- **Test:** `known_issue_quorum_of_evicted_keys_deceives_a_verifier_without_the_later_configurations`, which is expected to fail. The same log is refused once the later configurations are known.
