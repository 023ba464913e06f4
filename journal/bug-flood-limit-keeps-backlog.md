# The flood limit keeps a busy firm behind after one burst (open)

- **Found by:** the model that built [the limit](work-sharing.md#a-flood-of-cheap-requests), as its cost.
- **Symptom:** Beside another active firm, a client sends 16 KiB per millisecond without a backlog. After one burst of 2 MiB, its backlog does not drain at that load.
- **Cause:** Rule F6 holds a firm with 256 KiB queued to the others' rate plus 8 MiB/s, after a burst of 1 MiB. Above that rate, the limit sustains the backlog that triggers it.
- **Why it is open:** A client keeps the part of a burst that exceeds its window. So for as long as that lasts, the primary sees the same full queue and the same arrivals from a firm that recovers from a burst as from a flood. The first needs the spare capacity, and the second must not get it, because it then delays the other firms. Even with the limit, their p99 was [2.8 times the usual one](sweep-shares.md#figures), against a target of 2. A larger allowance only moves the size of the burst. No change was attempted.
- **Scope:** It needs a `log_bytes_per_second` above the standard 8 MiB/s.
- **Test:** `known_issue_flood_limit_keeps_a_busy_firm_behind_after_one_burst`.
