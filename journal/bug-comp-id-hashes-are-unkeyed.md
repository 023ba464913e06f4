# The hashes of CompIDs are unkeyed

- **Found by:** The model that built it.
- **Symptom:** A rival firm can confirm a guessed CompID from its own replica.
- **Cause:** A session's name is an unkeyed hash of its pair of CompIDs, and its note has one of the trader's.
- **Test:** `known_issue_replicas_store_an_unkeyed_hash_of_the_comp_ids`.

It is open, and no fix was built. A gateway whose key is registered later must find out whether a stopped gateway holds a pair. It has its own private
key, the public keys and the replicated state. Its key is independent of what the stopped gateway has stored, so a rival can generate one and make
the same test. Only a secret that the firm gives each gateway can separate the two.

| Option | Why it was not built |
|---|---|
| Key the name with the client's label key, or with the session's password | Two gateways compute different names for one trader, and a resend executes twice |
| A short hash | Unrelated traders collide, and are refused |
| A secret of the firm on each gateway's host | It would work. Every gateway must refuse to start without the file, the secret must outlive a change of the firm's key, and the held names need a migration. The names of release 0.3.0 stay readable in the history |
