# A new member finalized an abandoned batch

**Found by.** A model that tested the cluster with lying replicas.

**How it showed.** After an eviction, the evicted key and two current liars completed the commit proof of a batch that a view
change had abandoned. The new member finalized it, clients received its fill on 11 to 19 of 60 subscriptions, and the member's
export failed.

**Cause.** Catch-up accepted a commit proof with `f + 1` current signers. That shows one correct local commit, but a history
survives only with `f + 1` of them.

**Fix.** A commit proof counts by itself only if all its signers are still members. Other runs become final through a later such
proof, or once `f + 1` current members have served them as final (`consensus/claims.rs`). A change of configuration discards a
pending proof that needs the evicted key, the claims, and that key's outstanding answers. Rule M5 and the safety argument are
corrected.

**Test.** `new_member_does_not_finalize_one_peers_history_whose_proof_needs_an_evicted_key`, and the mutant `16i`.

**Cost.** The log from before an eviction is fetched from `f + 1` peers instead of one.

**Other attempts and limits.** A party that has not learned of the eviction still counts the old key. No rule can change that.
