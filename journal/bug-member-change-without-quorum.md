# A change of a member can stall the cluster (open)

**Found by.** A model that reviewed the journal's open points.

**How it showed.** In the simulator, a replacement that was approved while two other replicas were down or fenced stopped all
answers.

**Cause.** The new member is fenced, so more than `f` replicas do not vote. Only the approving command checks their number.

**Why no fix is complete.** The new holder has no record of the replica id's votes, so it must not vote before a view of its configuration has started (rule M4),
and that view needs `2f + 1` of the other members. Let `f` of them fail just after the last signature of the new configuration has left. Up to then,
the execution equals one without a fault, in which the change must proceed. Afterwards `f + 1` replicas do not vote, for which P4 allows a stall, and the
old configuration cannot resume, because some replica may hold the proof and have left it. A check before the signatures only narrows that window.

**Test.** `known_issue_change_of_a_member_beside_fenced_replicas_stalls_the_cluster`.

**Other attempts and limits.** The replaced member did not sign the new configuration, so that its proof showed a quorum of the
others. The old configuration then kept serving while two replicas were down. It was undone, because two liars could withhold that
proof, and so block every later change (rule M1), their own eviction included. No replica can tell them from replicas that are
down. Excluding the signatures of fenced replicas failed too: they cannot rejoin while an approval is pending (rule M4).
