# One huge sweep gets its firm's next large order refused (open)

- **Found by:** the model that set [the price of a sweep](sweep-shares.md).
- **Symptom:** A second after a sweep of 250,000 fills, the firm's order that reaches 8,193 resting orders waits 250 ms and is refused.
- **Cause:** The charge grows with the square of a sweep's size, and exceeds the firm's whole share of 10 s from about 224,000 fills.
- **Attempts:** None. By calculation, a charge of at most 10 s would permit two stalls at once, and one of any length every 10 s.
- **Test:** `known_issue_one_huge_sweep_gets_the_next_large_order_refused`.
