# The trading day and protections

## Problem

The book had no notion of time or of a sane price: a market order filled at 1,025,000 after a last trade at 5, and every order
rested for ever. The new rules decide results, so they must be replicated. They must cost a development cluster nothing, leave rules
version 1 bit for bit, and fit an order record that already fills its cache line.

## Time

The engine calls the book once a batch, before its requests. An idle cluster orders a batch every second, so time passes without traffic.

| Time zone | Verdict |
|---|---|
| An IANA name, resolved by each replica | Replicas with different databases disagree on a close, and their states diverge |
| A list of opening and closing instants | Exact, but a quorum must extend it, and a forgotten extension closes the venue |
| **A POSIX TZ rule in the state** | Only the command that proposes it reads a database. It covers every future year under today's law |

Day and good-till-date orders are keyed by trading date, not by a timestamp, so an early close or a sudden holiday moves their expiry too.
The reference book shares the calendar with the book; fixed cases across a change of the clocks check that part.

Wrong guess: after the last representable date the venue could simply stay closed. An existing test trades at a timestamp near 2^64, and a
development cluster must be always open.

## Orders that await removal

| Option | Verdict |
|---|---|
| Remove all at the close | Two million orders take hundreds of milliseconds in one batch |
| Skip expired makers in the matching loop | Unbounded work for the taker, a branch for each maker, and `fok`, post-only and the work classes would each need the same skip |
| Refuse a symbol's orders until it is clean | Simple, but stalls everyone for seconds |
| **A budget for each batch, and a scan before each incoming order while there is a backlog** | The matching loop is unchanged. Only an order behind more than 4,096 dead ones is refused, and each attempt removes those |

A fixed budget does not suit both 5,000 batches a second and one, so it follows the time since the previous batch. A larger budget for
empty batches was rejected because every view starts with one, also under load.

Expiries are doubly linked lists in an array beside the orders, one list for each expiry. An ordered set of all orders would be shorter
code, with a tree search on every entry and cancel of a day order. Leases and kill switches reuse the sessions' lists and the same backlog.

## Leases

A lease counts batch time without its long or backward steps. Such a step also starts a grace period, because clients need time to
reconnect. One primary can move time by twice the allowed skew in small steps and censor for 0.4 s, which gives the minimum of 7 s.

Wrong guess: an outage always shows as one long step. A primary without a quorum kept proposing its idle batch each second until its
progress timer fired, and those batches become final later. The timer is 0.2 s at first, but up to 51 s after repeated stalls. With a
timer of 7 s the simulator ordered six batches in six seconds without a quorum. The primary now pauses 1.5 s past its certificate.
Counting a client's retry as a sign of life was rejected: any replica could replay one to keep a dead client's orders in the book.

## Bands

A static band around a daily reference needs an opening auction or a daily quorum. The band follows the last trade instead, and bounds only
the aggressive side: a far passive order harms nobody once no order can reach it. A patient trader can still walk the price band by band.

## Formats

The trade id is the taker's position and the number of its fill. A counter would need an undo entry for each fill, and would tie
the symbols together, which the checker replays in parallel. The id and the short sale flag are appended to the events, so stored events
still decode. The short sale shares the post-only byte of an operation, where version 1 takes the new values for malformed.

A drop copy is a second event for another client. That needs no new topic, index or authorization in the streams, and costs only the
engine that emits events.

## Cost

Instructions per request of `kestrel-lab bench-engine --resting-orders 100000` under Callgrind, as the difference between 400,000 and 100,000
requests. The machine had no cycle counters, and its load made times meaningless. The first pair and the other rows have different base commits.

| Change | Speculative engine | With events |
|---|---|---|
| Before these rules | 2,749 | 3,223 |
| With them, unused | 2,804 (+2.0%) | 3,257 (+1.1%) |
| Linking an expiry out of line, and no destructor call for `Call` | 2,857 to 2,844 (-0.5%) | |
| A band, a notional limit and self-trade prevention in use | 3,020 (+6%) | |
| Every resting order a `day` order | 3,168 (+11%) | |

Left to do: prefetch the expiry entries with the order's other neighbours, since each cancel of a `day` order touches three more cache
lines; keep the current day's list outside the tree; and store a symbol's rules in its listing instead of a hash map.
