# The replay of a pruned envelope counted as new evidence

**Found by.** The model that fixed [the case without a prune](bug-replay-suspends-reinstated-client.md).

**How it showed.** A primary ordered a reinstated client's old envelope with an invalid signature again. A firm with the whole
archive refused to approve a suspension. A firm that had pruned the original approved it.

**Cause.** `firm approve suspend` dates an envelope by its first occurrence in the firm's archive, and MACs never expire.

**Fix.** A reinstatement ends all epochs of the client, so its earlier envelopes execute nothing. A firm that has pruned therefore
replays its archive, and counts an envelope after a reinstatement only if one of its requests executed.

**Test.** `replayed_invalid_envelope_is_no_new_evidence_once_the_original_is_pruned`, which also checks that a new one counts.

**Cost and limits.** The command holds a copy of the book. At such a firm, a reinstated client's new envelope is no evidence if it executes nothing.

**A fault in that test.** It failed once in CI, and with delayed syncs, where replicas stopped with `diverged`. A full disk was the first, wrong guess. The test restarts the
replicas with a verifier that accepts every signature, and they then executed the earlier approvals of a suspension again, with other results. It now
waits until each replica has a checkpoint after those approvals. Its assertions are unchanged.

With syncs of up to 50 ms it then passed. With up to 100 ms or more it still times out, for a reason that was not traced: at the test's checkpoint
interval of 200 ms, replicas reported stable checkpoints for a minute, and stored no proof after the first. Writing a checkpoint takes longer than the interval there.
