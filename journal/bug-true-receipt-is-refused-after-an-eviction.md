# A true receipt was refused after one eviction

- **Found by:** a model that compared the manual with that of release 0.3.0.
- **Symptom:** A receipt of the 0.3.0 samples failed in its own cluster directory, once the verifier knew that one signer was evicted.
- **Cause:** The fix for [receipts of an abandoned history](bug-abandoned-receipt-verifies.md) required the later logs.
- **Fix:** The replica beside `cluster.toml` can confirm the batch of a receipt, or the last batch of a log. The rule of release 0.3.0, `f + 1` current signers, then applies again.
- **Test:** `released_exports_receipts_and_state_file_verify_across_a_change_of_members`.
- **Limit:** A verifier that knows of the eviction, and has neither the logs nor a replica that holds the batch, still refuses.

## Why the earlier rule cannot hold without the history

Let replicas 5 and 6 lie, and let replica 4 be evicted later, after which its key leaks. In view `v`, only the correct replicas 0 and 1
receive the certificate of a batch, and sign local commits. The next view starts from the reports of 2 to 6, which lack it, and abandons the
batch. No rule was broken, and only four local commits exist. The evicted key adds the fifth. That proof has four current signers, and its
bytes equal those of a true proof from an execution in which replica 4 had the certificate too. So "a proof counts while `f + 1` of its
signers are members" accepts a receipt for an order that never executed, with only `f` liars. A verifier with `cluster.toml` alone knows
of no eviction, and accepts what it accepted before.
