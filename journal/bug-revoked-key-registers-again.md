# A revoked key could be registered under another id

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `firm register` accepted the public file of a revoked client, and that key then traded.
- **Cause:** A registration checked only the id.
- **Fix:** Under rules version 4, a firm cannot register a key that one of its clients has or had. A second id from before the revocation would have kept the key trading too.
- **Test:** `a_firm_cannot_register_a_key_twice_before_or_after_its_revocation`. It fails without the fix.
- **Cost:** A registration scans the firm's clients. Ids that already share a key keep it, and each needs its own revocation.

A check across firms was rejected on paper: a rival's primary could register a pending key first, and so block it.
