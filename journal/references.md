# Proposals by reference (rule O11)

## Problem

The primary sent each envelope six times: 83 to 113 MB/s for the reference load from 1,000 keys, and 194 MB/s at 1,000,000 requests/s.

## Design

References are a compression of one link. The node sends and receives only whole proposals, and the backup checks the rebuilt batch against the
signed digest. So the safety argument and the model check are unchanged. The alternative, votes on references with a separate availability
rule, would have changed the view change, and was not built.

| Question | Choice | Why |
|---|---|---|
| Who sends copies | A sender whose write holds 1 KiB, to a primary on another host | Below that, six packets cost more than they save. On loopback the prototype was slower |
| A copy is missing | The backup waits one round trip, then asks for the whole proposal | Copies race the proposal. About 3 in 1,000 proposals are asked for |
| A sender withholds copies | Its firm goes inline past ten misses per second, per link | Otherwise one client adds a round trip to every batch |
| Eviction | 4 MiB per firm | A flood evicts only its own firm's copies |

## Results

| Across machines | Primary sends, inline | By reference |
|---|---|---|
| 1,000 keys, 150,000/s | 83-88 MB/s | 21-25 MB/s |
| 16 keys, 1,400,000/s | | 21 MB/s |

A relay sends 12 MB/s instead of 5, and a backup's client threads take 0.62 cores instead of 0.35. The latency at 150,000/s is the same within
the noise (`pacing.md`). Not used yet: a new primary holds the copies, and could propose them without waiting for the clients' resends.
