# A replica fenced itself again after `data recover`

**Found by.** A model that tested storage and recovery.

**How it showed.** After six lifted fences, no replica was active.

**Cause.** A surviving peer showed the replica a `Stored` notice that its lost disk had held.

**Fix.** The recovery writes its view to `waiver`, and messages through that view set no fence.

**Test.** `lifted_fence_stays_lifted_although_a_peer_remembers_a_lost_vote`.

**Cost and limits.** A later rollback within that one view is not detected.
