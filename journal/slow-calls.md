# Slow listings and the planned failover

## Listings

A result holds 1 KiB, so 200,000 levels or orders are over 10,000 pages, and each page took a round trip.

| Option for depth | Verdict |
|---|---|
| Larger results | They would enlarge every result cache |
| An operation that returns page starts, as orders have | A new rule of execution, for a read |
| **Split the unread prices into ranges** | `GetDepth` already begins at any price, so only the client changes |

Each range that has had a full page is halved, up to 128 ranges. A first version also split ranges that were narrower than a page, and took 355
requests for 150 pages. `firm orders` already had the page starts, but sent the pages one by one. It now sends them together, also across sessions.
It still reads the session list of one client at a time.

| With 200,000 orders at distinct prices | Reported for 30394c2 | Now, three runs at a load of 67 on 32 cores |
|---|---|---|
| `firm orders` | 35 to 65 s | 0.7, 0.9 and 1.6 s |
| `book --snapshot`, which is `join_depth` | Timeout; 33 to 49 s | 1.2, 1.3 and 1.4 s |
| `book --levels 200000` | | 0.7, 1.0 and 1.3 s |

## Planned failover

A standby could not tell a clean stop from a pause, and waited for `takeover_seconds`. The last renewal now marks the lease as released.
Taking a released lease at once would turn every restart into a takeover, which costs the traders their sequences. So the standby
becomes ready, and takes over at the first valid Logon.

| Row | Test |
|---|---|
| C, depth | `deep_book_is_read_in_few_rounds_whatever_its_prices`, `limited_read_returns_the_best_levels_and_reports_further_ones` |
| C, `firm orders` | `firm_lists_large_and_small_sessions_in_order`, which checks the result and not the speed |
| C, failover | `standby_takes_over_at_the_first_logon_after_a_clean_stop`, `restart_keeps_its_sequences_if_no_trader_has_gone_to_the_standby` |
