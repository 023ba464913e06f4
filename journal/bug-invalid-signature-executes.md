# An envelope with valid MACs and an invalid signature can execute (open)

**Found by.** The models that designed client authentication, as a stated limit.

**How it shows.** A lying primary orders such an envelope of a lying client, and the backups vote for it. Only that client can compute the MACs, so nothing is
forged and every answer is right. But the log does not prove the sender. `verify` lists the envelope, and a quorum can suspend the client.

**Cause.** A backup that has a valid MAC does not verify the signature (rule A2).

**Attempt.** Each backup verified all signatures of a proposal before its vote, which closes the gap. Seven replicas and 150,000 requests/s on one loaded
32-core machine, debug builds, 8 s per run:

| Client keys | AVX-512 IFMA | p50 / p99 before, ms | With the attempt |
|---|---|---|---|
| 16 | Yes | 3.2 / 6.3 | 5.8 / 12.9 |
| 1,000 | Yes | 59 / 332 | 60 / 266 |
| 16, two runs | No | 7.2 / 14 and 5.9 / 99 | 11.9 / 23 and 8.2 / 16 |
| 1,000, two runs | No | 61 / 358 and 59 / 335 | 1,007 / 2,886 and 1,498 / 2,171 |

It was undone for the last row: the cluster no longer carried the load that it is built for, and one run had an additional view change. A backup
verifies on the one thread that runs its node, where the primary uses up to four. Verifying after the vote decides nothing, because a certified
batch must be adopted (rule O8). A pool of verifying threads at each backup has not been tried.

**Test.** `known_issue_lying_primary_orders_valid_macs_with_a_bad_signature`, which is expected to fail.
