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

Left: the system call per link is not charged, so a firm with many links and small replies costs more than its bytes.
