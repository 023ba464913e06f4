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

## Every command at full size

`scripts/bench-commands.sh 15`, one run on a quiet 32-core machine: 2 million orders and 40,000 sessions. The first six rows ran beside the reference load.
The library's calls were timed only through the commands that make them.

| Commands | ms |
|---|---|
| `status`, `market`, `order` (`sell`, `replace`, `get`, `list`, `cancel`, `mass-cancel`, in a session with one order), `session close`, `book` | 10 to 23 |
| `firm clients`, `quotas`, `approvals`, `set-limits` | 19 to 33 |
| `book --snapshot` (`join_depth`) of the busiest symbol; `watch` until its first event | 40; 63 to 66 |
| `firm sessions`, 2,500 of them; `symbols`, 5,000 | 308; 531 |
| `data inspect`; `data backup` | 229; 1,187 |
| `firm orders` of one client, 125,000 orders; of the firm, 375,000 | 1,663; 5,006 |
| `firm close-sessions`, `revoke` and `kill-switch`; `cancel-orders`; 125,000 orders or 2,500 sessions each | 14 to 19; 251 |
| `audit export --log`; as CSV; `verify`; `extract`; `prune`; 4.3 million requests | 636; 3,164; 2,624; 2,728; 1,605 |
| `cluster init`; `data repair`; `restore`; `salvage` | 86; 66; 291; 1,953 |

- `firm orders` is the slowest, and stays so. By calculation it costs 2.4 million work units, so the firm's share allows no less than 2.4 s beside other clients.
- `firm clients` and `firm orders` took a round trip per client, which this cluster's three keys per firm hid. The clients now share them.
- T19, on an idle cluster and with the preload as half of the history: the log export runs at 45 times the load, the prune at 18, `verify` at 11 and the
  CSV export at 9. `audit-export.md` has the stages and the alternatives.
- `kestrel-lab verify` of 3 s of `flood-fok` did not end within a minute. The engine decided each of about 600,000 `fok` orders after a few makers, and
  the reference book read all 4,000. It now stops as early, from totals per side. The load also waited for the flood's throttled backlog, which it now abandons.
