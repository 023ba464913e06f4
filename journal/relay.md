# Relay

## Problem

With 1,000 client machines at 150 requests/s each, nothing coalesces, and each replica would send 150,000 packets/s. A test
machine saturates near 40,000.

The choices below come from reasoning, and none of the constants was tuned. The last section compares direct and relayed
clients: across machines, 1,000 clients have p99 1,743 ms direct and 74 ms relayed. `network.md` has the overload that first
hid that gain.

## When to write to a client

| Option | Verdict |
|---|---|
| Forward each frame at once | Moves the packets from the replicas to the relay, and saves none at the client |
| A fixed delay | Adds that delay to every request, and still splits replies that are further apart |
| Hold until the replies complete a request | Chosen. The relay runs the client's own matching code, and no request waits for a timer |

Frames that complete nothing, such as the local commits after a fast completion, wait up to 20 ms for the next packet.

The relay cannot check MACs. A replica could send a matching reply with an invalid MAC, so that the relay predicts a
completion and holds the replies that the client still needs. So the client reports such a replica, and the relay stops
counting it.

## Who receives a client's messages

Routing by the client id in an attach would show any caller that client's results, because the relay cannot check the
attach. But the attach MAC for one link is the same for every holder of the key. The relay lets the replica check one MAC
per client at a time, remembers the confirmed one for the life of the link, and compares later attaches with it. Forgetting
it on detach would let a late message confirm a wrong MAC.

## Failover

A client cannot tell a stalled relay from a cluster without a quorum. If it went direct and stayed there, every outage would
end with all clients on the replicas. So it keeps cycling through the routes, and returns to its home relay with backoff. A
new route replaces the old one only after it reaches a quorum, so an attempt to return to a dead relay costs no request.

A client does not notice a relay that delays everything by less than its three probes take, about 350 ms. It would have to
time a second route to tell that from a slow cluster. This was not built.

## Threads

One thread was suspected as a bottleneck. With 61 clients and 9,400 requests/s a relay uses 0.27 cores, and its machine's
network stack another 1.1. Relays share nothing, so more processes do what more threads would.

## Direct against relayed clients, at 0cd7bdb

Both tables are for 150,000 requests/s, with times in milliseconds. Across machines, with
16 client machines and 16 relays of 2 cores each, 200,000 resting orders and one verified run of 10 s:

| Client keys | Route | p50 | p99 | A backup's packets/s in / out | A backup's cores |
|---|---|---|---|---|---|
| 100 | Direct | 21 | 47 | 19,000 / 33,000 | 1.2 |
| | Relayed | 15 | 43 | 8,000 / 11,000 | 1.1 |
| 1,000 | Direct | 325 | 1,743 | 39,000 / 46,000 | 1.9 |
| | Relayed | 34 | 74 | 9,000 / 9,000 | 1.7 |

With 1,000 direct clients the backups also replaced correct primaries several times in the 10 s.

On one 32-core AMD EPYC virtual machine, with 4 relays and 100,000 resting orders. Each cell is the median and the range of
three alternating, unverified runs of 5 s. The machine's host was heavily loaded, so only the large differences count.

| Client keys | Route | p50 | p99 | Cores per replica |
|---|---|---|---|---|
| 16 | Direct | 3.3 (2.4 to 15) | 32 (5.3 to 32) | 1.3 |
| | Relayed | 3.0 (2.5 to 16) | 24 (5.6 to 41) | 1.2 |
| 100 | Direct | 9.1 (8.2 to 51) | 106 (77 to 129) | 1.8 |
| | Relayed | 5.5 (5.0 to 13) | 34 (11 to 79) | 1.5 |
| 1,000 | Direct | 45 (45 to 78) | 138 (126 to 284) | 2.2 |
| | Relayed | 25 (20 to 112) | 60 (45 to 336) | 1.9 |
