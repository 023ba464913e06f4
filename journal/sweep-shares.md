# Floods under the standard quotas, and the price of a sweep (T9, E12)

## The cases were wrong

They ran without the quotas of `cluster assemble`, from one key, and counted that firm's other two keys among the others. The `fok` flood had also become
cheap, because the check ended at the first own order. All three are corrected.

## The limit on floods was per key

It credited a key with the bytes of all other keys, its own firm's included. In the queue's test, three keys had 54 MiB/s ordered where one has 8. Under a
quota, that lasts until its burst of one to two seconds is spent, anew in each view. The limit now applies to the firm, and pauses all its keys for a few milliseconds.

## Sweeps without `fills_per_order`

A sweep of 500,000 orders stops execution for about 75 ms, and cost 0.5 s of its firm's share.

| Option, each by calculation | Verdict |
|---|---|
| A default `fills_per_order` everywhere | Discards the remainder of orders that both releases executed |
| At most 10 s per sweep, so that one is always within the share | Two stalls at once, and one of any length every 10 s |
| **The square of the size, from 0.2 s up to 50 us per unit** | Stalls of 5 ms take 2.5% of the time, of 20 ms 0.6%, and longer ones 0.3% |

One sweep can now put a firm beyond its share, where the cheap classification refuses any large quantity at a deep queue: E12 again. So the engine counts
the makers before it refuses, and charges for the count.

## Figures

Single verified runs on a 32-core machine; p50 / p99 in ms. Healthy is 2.2 / 4.6, from the series of the third and fourth rows.

| Case | Build | Result |
|---|---|---|
| `flood-orders:4`, `flood-sweeps:4` | Limit per key | 4.7 / 11.1 and 3.9 / 11.6 |
| `overload@2400k:5` | Before all of this | 1,494,000/s completed; refusals take 0.8 ms |
| `flood-many-keys:5` | Current | 3.0 / 12.8 |
| `large-state:9` (T12), on a host that made the CPUs wait for 14 s | Current | 4.0 / 11.1; 7.0 times the memory |

**T9 is missed at 2.8 times, and T12 at 2.4 times. Neither has a stage breakdown or measured alternatives.** The limit per firm and the new price have no figure
on real processes: `flood-orders`, `-sweeps` and `-fok` were stopped after 30 s, and `flood-no-quotas:18` after 45 s. Draining and verifying took 22 s in the
5 s case. The guess is the flood's millions of refused rows; it was not profiled.

Next: a firm's share is 15% of the executor, and its keys without a debt of their own may spend 32,768 units, or 5 ms, in one batch. That probably explains
`flood-many-keys`.

| Row | Tests |
|---|---|
| T9 | `firm_with_a_backlog_gets_the_same_excess_rate_from_any_number_of_keys`, `huge_sweep_cannot_be_repeated_every_second` |
| E12 | `firm_beyond_its_share_still_takes_a_small_part_of_a_deep_queue`, `firm_within_its_share_is_neither_delayed_nor_refused_after_its_sweeps` |
