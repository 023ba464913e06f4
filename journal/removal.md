# Ending many orders, the share of sweeps, and default quotas

All of it is under rules version 3. Times are single runs on 32 shared cores at a load average of 55 to 85, so they show only orders of
magnitude. The tests assert on counted work.

## Stopping a client or a firm (D26)

A suspension and `firm revoke` revoked in the engine, and the command then canceled in pages of 1,024. 284,640 of 300,000 orders filled
between the pages. Both now put the orders into the backlog of the kill switch, in the step that revokes the key.

`RevokeClient` is documented to keep the orders, so the atomic form is a new operation. Two cases still keep them, as documented: the
suspension of one client for an invalid signature, which a quorum can revert, and the replacement of a member's keys, which stops no client.

## The rate of removals (E1)

Each incoming order removed up to 4,096 ended orders, even one that the closed venue then refused. 3,000 of them a second ask for 12 million
removals a second. In the test, one batch with six buys removed 10,726 orders.

| Option | Verdict |
|---|---|
| Charge the removals to the incoming order's firm | Throttles firms that did not cause the backlog, and their cancels wait behind the throttled order. Not built |
| Make the order wait until its symbol is clear | The same wait, for up to 4 s per million orders. Not built |
| Skip ended orders while matching | Finding the first live order of a queue still reads all before it. An index by owner and expiry would cost every order. Not built |
| A lower limit per request | Bounds no batch, and refuses orders in an idle cluster. Not built |
| **Requests borrow from the budgets of the next batches** | One rate, 250,000 a second, however many requests meet a long backlog. At most 4,096 + 1,024 such removals in a batch |

- A request that needs at most 64 removals always makes them, past the debt's limit as its own firm's work. A shared reserve of 1,024 for such
  requests failed: 16 of them used it up, and then one ended order got any firm's order refused, in any symbol.
- Live makers no longer count toward the limit. They did, so any backlog refused a sweep of 5,000 orders in an unrelated symbol.
- A batch after a pause removed 16,384 orders before its own requests. It now removes 1,024, and an idle primary proposes every 10 ms while
  there is a backlog, which raises the idle rate from 16,384 to about 100,000 a second.
- **Wrong guess:** that the debt could take a batch's whole budget. A scope without orders then stayed blocked while anyone renewed the debt,
  which an existing test caught. An eighth of the budget now always goes to the scopes.

| Another client's p99, with 3,000 marketable orders a second | Before the event | After it | After it, as reported for 30394c2 |
|---|---|---|---|
| Kill switch on 1 million orders, two rounds | 9.8 and 11.2 ms | 10.1 and 20.6 ms | waits of 1.2 s |
| Close with 2 million day orders | 22.8 ms | 18.7 ms | waits of 3.2 s |

**The cost:** an order behind a long backlog is refused for longer. In the kill switch runs, about 11,500 of 18,000 marketable orders got
`RemovalInProgress`, which is 3.8 s of them. Their symbols held only ended orders. The next section has replaced this design.

## Skipping ended orders (E1)

Matching now ignores ended orders and removes none, so the debt and both its limits are gone.

| Option | Verdict |
|---|---|
| An index of each level by owner and expiry | A lookup for every order of the reference load, and still no bound: a firm may have 500,000 levels, and 40,000 leases can lapse. Not built |
| Pointers between the ends of each run of one owner | The order record is full, and it would need one pair each for session, client, firm and expiry. Not built |
| Replicated cursors that advance within a budget | A hard bound, but takers wait until the cursor arrives: about 0.6 s per million, by calculation. Not built |
| **Record the runs and the price ranges that a search has passed** | Not replicated, and absent without a backlog, where it costs one branch per insertion and removal |

**The bound is amortized, not per request.** Each ended order is read about once, by the first taker that passes it. Those reads follow many queues, or
many sampled points of one queue, in turn, so that their misses overlap. `cargo run --release -p kestrel-lab --example skip_backlog`, one run
on a quiet machine, with a million ended orders in random slots:

| Symbols x prices | 1 x 1 | 20 x 1 | 20 x 1,000 | 5,000 x 20 | 1 x 500,000 |
|---|---|---|---|---|---|
| First taker of each symbol | 36 ms | 2.0 ms | 1.9 ms | 16 us | 47 ms |
| Second taker | 10 us | 1.7 us | 2.8 us | 3.7 us | 12 us |

So everyone waits for about 40 ms per million ended orders that lie in front of all live ones, once, and again after a rollback. The others' p99
was not measured on real processes with this design. Next: skip a level unread if its counts show only firms whose orders have all ended.

- An order can now rest across an ended one. A step back of time would have revived expired orders into a crossed book, so expiry is irreversible.
- A client with a released kill switch, or a session with over 4,096 lapsed orders, waited behind a rival's million. Its own orders now remove its backlog.
- **Wrong guess:** that runs below 32 orders need no record. A `fok` check then read 3,123 orders for 100 work units. The threshold is 4.

## The share of sweeps (E12, T9)

Each unit beyond 8,192 blocked a firm's next large order for 50 us, with no allowance. That is a share of 20,000 units a second, against the
1,000,000 of all other work, and one sweep of 14,000 orders caused a refusal.

| Option | Verdict |
|---|---|
| Classify exactly, so that a small sweep of a deep queue passes | Reads up to 8,192 orders for each throttled request, and still refuses the second large sweep. Not built |
| No debt for stalls | A flood under the quotas of `cluster assemble` gets about 12 stalls of 2.5 ms a second: 3% of the time, by calculation. Not built |
| **1 us per unit, at least 200 ms per stall, with an allowance of 10 s** | A firm within that share in every 10 s is never refused. A lasting flood is paced at five stalls a second: 1.25% of the time |

Without `fills_per_order`, E12 and T9 conflict: a sweep of 500,000 orders is within the share, and stops execution for about 75 ms. A development
cluster now executes two of those a second, where it allowed one in 25 s. T9 names the quotas of `cluster assemble`, and must be measured under
them. `sweep-shares.md` has changed this rule again.

## Default quotas (E9)

The first batch of version 3 replaces each unlimited quota of a cluster without genesis quotas. One set of defaults does not do: an upgraded development
cluster must hold 2.5 million orders of one key. The genesis shows the kind, because only `cluster init` lists clients. The log rate and the fills
per order stay unlimited: they bound no memory, and the state does not record their use, so any value could be below it.

## Cost

Instructions per request of `kestrel-lab bench-engine --resting-orders 100000` under Callgrind, as the difference between 400,000 and 100,000
requests, with the generator: 4,677 to 4,681 at 30394c2, and 4,680 to 4,690 afterwards, in three runs each. The book's execution has 216.5 million in
both long runs. The loop over a batch, which is now inlined differently, has 3 more per request.

## Tests

| Row | Tests in `kestrel-lab` |
|---|---|
| D26 | `no_order_of_a_suspended_firm_trades`, `orders_of_a_revoked_client_trade_only_if_its_firm_keeps_them` |
| E1 | `marketable_orders_do_not_raise_the_removal_rate_of_*`, `takers_skip_*`, the rest of `market::backlog`, `idle_cluster_removes_the_orders_of_a_kill_switch_without_further_requests` |
| E12 | `firm_within_its_share_is_neither_delayed_nor_refused_after_its_sweeps`, `flood_of_sweeps_is_paced_at_its_share_and_refused_far_beyond_it` |
| E9 | `default_quotas::*` |
