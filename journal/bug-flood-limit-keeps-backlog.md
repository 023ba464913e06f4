# The flood limit keeps a busy firm behind after one burst (open)

- **Found by:** the model that built [the limit](work-sharing.md#a-flood-of-cheap-requests), as its cost.
- **Symptom:** Beside another active firm, a client sends 16 KiB per millisecond without a backlog. After one burst of 2 MiB, its backlog does not drain at that load.
- **Cause:** Rule F6 holds a firm with 256 KiB queued to the others' rate plus 8 MiB/s, after a burst of 1 MiB. Above that rate, the limit sustains the backlog that triggers it.
- **Attempts:** None. Without the limit, a flood takes all spare capacity and delays the other firms. Even with it, their p99 was [2.8 times the usual one](sweep-shares.md#figures), against a target of 2. That figure depends on the host, so it has no test.
- **Test:** `known_issue_flood_limit_keeps_a_busy_firm_behind_after_one_burst`.
