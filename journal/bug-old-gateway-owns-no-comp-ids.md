# A gateway of 0.2.0 owns no CompIDs

- **Found by:** The model that built it.
- **Symptom:** Until such a gateway started under a later release, another key could serve its trader, and a resend with renewed times executed again.
- **Cause:** That release stored its CompIDs only in its configuration, and the first claim of a name counted as proof of a new trader.
- **Fix:** The `version` of `cluster.toml` shows whether a release before 0.3.0 has created the cluster. In such a cluster, a session that claims its
  first name before any Logon has an incomplete history, as after another holder. An unknown resend with 97=Y gets 380=0, and so does a request for
  an unknown order on that day. Retransmissions within the sequence are still entered.
- **Rejected:** Looking for another key with a lease and no name. A revocation removes the lease, and release 0.1.0 had none.
- **Wrong guess:** That the only remedy is to refuse every unknown resend of every session. Upgraded sessions and newer clusters are not affected.
- **Tests:** `other_key_enters_no_resend_of_a_gateway_that_has_not_been_upgraded`,
  `new_session_of_a_cluster_from_before_session_names_enters_no_unknown_resend`.
- **Cost:** In those clusters, a new trader's 97=Y order that the gateway has never seen gets 380=0 instead of being entered. The other key still
  serves the trader, because nothing records the earlier gateway's CompIDs.
