# One kind of account for what a firm costs a replica

Three faults had one cause: a limit was per key, and a firm has thousands of keys, or per firm, and then one key used it up for all.

`FirmAccount` is a token bucket whose refusal threshold depends on the key's recent usage: the burst for a busy key, and twice that for an idle
one. A firm at its limit settles where its busiest keys get equal shares. It needs one duration per key and no sorting. A fair queue per
limit was rejected, since most limits refuse instead of queueing.

| Cost | Charged | Note |
|---|---|---|
| Log bytes and large replies | At the primary | The backups' audit allows three seconds, which covers the doubled burst |
| Invalid MACs for backups | At the primary, once `f + 1` backups report them | One backup's report cannot count, or a liar could throttle a rival. Forwarded envelopes are exempt, because the forwarder can alter their MACs |
| Invalid signatures | At the client thread | |
| Bytes to links | At each client thread, answers and streams apart | |

The accounts are separate per cost, not one sum, because they are kept on different threads. The simulator tests of quiet keys and of invalid MACs
failed before the change. The test of reply copies was written with its fix, and has a mutant.

On real processes, 65,000 envelopes/s with invalid MACs left the others' p50 / p99 at 2.7-3.2 / 4.5-5.6 ms, against 3.2-3.5 / 5.3-6.1 with valid ones.

**Reply copies are not fixed.** One key with 60 unread links per replica, which retries a large result and reconnects every second, raised the others' p99
from 3 to 49 ms, and memory to 650 MiB (one run, beside a build). The budget is per firm now, but 128 MiB/s per thread is too much for duplicates, and
the system call per link is not charged. The case with 32 keys was not rerun. Next: send a reply only to the links that have sent its envelope's nonce series.
