# One huge sweep gets its firm's next large order refused (open)

- **Found by:** the model that set [the price of a sweep](sweep-shares.md).
- **Symptom:** A second after a sweep of 250,000 fills, the firm's order that reaches 8,193 resting orders waits 250 ms and is refused.
- **Cause:** The charge grows with the square of a sweep's size, and exceeds the firm's whole share of 10 s from about 224,000 fills.
- **Why it is open:** A sweep executes whole, so the only way to bound a firm's share of the executor is to hold back its next one. A lower charge, such as at most the 10 s of the allowance, permits by calculation two stalls at once and one of any length every 10 s. Waiting without a refusal would hold the session's later cancels for as long. No change was attempted.
- **Scope:** It needs a `fills_per_order` far above the standard 16,384.
- **Test:** `known_issue_one_huge_sweep_gets_the_next_large_order_refused`.
