# The replay of a pruned envelope counts as new evidence

**Found by.** The model that fixed [the case without a prune](bug-replay-suspends-reinstated-client.md).

**How it showed.** A primary ordered a reinstated client's old envelope with an invalid signature again. A firm with the whole
archive refused to approve a suspension. A firm that had pruned the original approved it.

**Cause.** `firm approve suspend` dates an envelope by its first occurrence in the firm's archive, and MACs never expire.

**Fix.** None. The earlier entry names two rejected designs.

**Test.** `known_issue_replayed_invalid_envelope_is_new_evidence_once_the_original_is_pruned`.
