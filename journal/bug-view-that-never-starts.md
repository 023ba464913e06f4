# Two liars kept a view that never started for 38 s

**Found by.** A model that tested the cluster with lying replicas.

**How it showed.** One withheld the commit proofs of its term. The next sent no `NewView`, and released one of those proofs every
150 ms.

**Cause.** Any commit proof restarted the view timer, and the limit on a term applied only to a view that had started.

**Fix.** A proof of an earlier view restarts the timer only at a replica that catches up with a view which a quorum has started.
The limit on a term always applies. The original case ends after 0.2 s.

**Test.** `commit_proofs_of_an_earlier_view_do_not_prolong_a_view_that_never_starts`.
