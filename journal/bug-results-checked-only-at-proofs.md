# `verify` compares signed results only at commit proofs

- **Found by:** the model that wrote the verifier.
- **Suspicion:** A wrong result that leaves no trace in a proven batch passes.
- **Finding:** No false file verifies for this reason. A log holds no results: `verify` computes all of them by replay, compares every row of the
  CSV files with those, and compares each receipt with the replayed results of its own batch. What it cannot see is that a quorum once
  sent a client another result, if nobody presents the receipt. That needs more than `f` liars, and no file holds it.
- **Change:** None.
