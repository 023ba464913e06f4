# Other inputs for five fixed faults

All runs used seven real replica processes on one machine, and inputs chosen without the fixes' authors.

| Row | Inputs | Result |
|---|---|---|
| D15 | A second key gets the trader by SIGHUP, under another session id, while the first gateway is paused. The trader then moves to it, and back to an old copy of the first. Restarts, a lost directory, a third key after a revocation, and its standby. Filled orders are resent after each, with 97=Y or 43=Y and renewed times | No order executed twice, and every new one executed |
| E1, D26 | 300,000 orders on 30,000 levels, with three live ones among or behind them. They end by a kill switch that is released at once, a revocation, a suspension, a step into the next day, and that step followed by one back. Meanwhile: two `fok` orders, a post-only order, a crossing replace and a market order | Only live orders filled, and nothing was refused. The slowest took 52 ms on a loaded machine, during a removal of 2.5 s |
| D2 | 50 episodes of three successive random groups of three or four wrong clocks, each with the primary, for 5 to 300 ms. Offsets of a minute, a day either way and 30 days | The day order and its lease survived. All 578 fills had a timestamp within their call. The longest call took 5.0 s, with four wrong clocks |
| D1 | Two successive primaries censor a client, a session or cancels, and replay messages or envelopes. The victim's key has a lease in one process, and up to 40,000 requests/s in another | No lease lapsed. The longest order and cancel took 0.9 s. Primaries that added envelopes to a batch were replaced for equivocation, so only the simulator covers a replay that answers a forward |
| E5 | Each of 60 unread links per replica first sends one envelope of the retrying process | **Failed**, and fixed below |

## Unread links that have sent an envelope

Each client thread gave its first copy to such a link at the firm's whole rate, until the link closed at 16 MiB and the next took over.
The table has the other firms' p99 in ms, from runs of 4 s. The builds did not alternate, and the last also has a rebuilt reply path.

| Build | No hostile client | The same links, small replies | 1 key | 32 keys | Peak MiB |
|---|---|---|---|---|---|
| Before | 2.4 | 4.4 | 11.2, 13.5 | 10.4, 8.0 | 415 |
| Duplicates over 256 KiB get 1 MiB/s | 4.4 | 3.4 | 26.1, 11.7 | 11.9, 16.2 | 493 |
| **Also, a reply to one of several links counts as a duplicate while that link has a backlog** | 2.9 | 2.9 | 5.2, 4.6 | 3.9, 4.3 | 126 |

The duplicates were the wrong guess, and that change gains nothing alone. The second was not run without it.
Their tests are `large_reply_is_duplicated_rarely_even_to_links_that_have_asked_for_it` and
`backlogged_link_among_several_gets_replies_at_the_rate_of_duplicates`, which allows 1 of 40 replies and counts 40 without the second change.
