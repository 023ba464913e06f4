# Streams and route failover under a seed

## Problem

The stream service and the client's choice of route ran only with real threads and clocks. The stream tests recorded invented events,
so no seeded run combined subscribers with view changes, recovery from a checkpoint, or an evicted member.

## Streams

| Option | Verdict |
|---|---|
| A separate simulation with generated events | Not built. It would leave out the ledger, which decides what is recorded after a crash |
| Stream packets in the simulator's own queue, and event files on the node's disk | Not built. Each draws random numbers or counts as a disk operation, so every seed that once failed would become another run |
| The real ledger feeds the real service. Streams share the links' faults and the crashes, and have their own generator, packets and disk | Chosen. Seeds 0 to 399 have the same trace digest as before |

The service needed two changes: its pass takes the clock as an argument, and the recorder loads the index itself instead of waiting for
the file thread.

| Run | Result |
|---|---|
| 5,000 seeds from 7,000,000, and 800 from 1,000 with `--replace-members` | No failure |
| The recorder writes no index at a checkpoint | 13 of 100 seeds fail |
| The subscriber believes `f` replicas | 21 of 94 seeds fail |

The backfill blocks on its peers and is not simulated. The index is written as soon as its checkpoint's batch ends, so the simulator does not
test that a checkpoint waits for that write. The event file never fills.

## Route failover

`Failover` now takes a probe count, a seed and any `RouteState`. Its simulation has 1 to 12 relays that work, connect slowly, refuse, hang or
drop requests, and changes them every few seconds. Routes and probes are models, so it checks the choice of route and not the links.
It found no fault in 400 seeds of each of its four tests.

## Relay

`simulate --relays` passes each client's replies through the relay's `ReplyCollector`, which decides what to hold, drop and deliver.
Seeds 0 to 599 pass. It is an option because it changes what a seed does. The relay's bundles, attaches and limits on links read
sockets and the clock, and are not simulated.
