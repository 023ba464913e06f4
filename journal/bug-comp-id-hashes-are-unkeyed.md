# The hashes of CompIDs are unkeyed

- **Found by:** The model that built it.
- **Symptom:** A rival firm can confirm a guessed CompID from its own replica.
- **Cause:** A session's name is an unkeyed hash of its pair of CompIDs, and its note has one of the trader's.
- **Open:** All keys of a firm must compute the same name, and they share no secret: a label key belongs to one client. A fix needs a firm-wide key on
  every gateway's host, and a migration of the held names. It was not attempted.
- **Test:** `known_issue_replicas_store_an_unkeyed_hash_of_the_comp_ids`.
