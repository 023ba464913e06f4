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

Valid signatures, stream requests and attaches are charged to no account of the firm. They have a rate per key, and the firms take turns at each client thread.

## Reply copies

An answer went to every link of its key, each copy at the price of the first. Routing by nonce series is not enough alone: a backup sees only a sample of
a direct client's envelopes, and a key can send one envelope on each of its links. A series in the attach has the second flaw too. So a process keeps six bits
of its series, a link that has sent no envelope gets copies from a small budget, and each further copy costs a multiple of its size, and its write.

| Keys x unread links; one run of 3 s each, in one cluster per column | Before: the others' p99, peak MiB | After |
|---|---|---|
| 1 x 0 | | 5.2 ms, 95 |
| 1 x 60 | 86.5 ms, 439 | 10.2 ms, 152 |
| 32 x 60 | 56.8 ms, 637 | 5.9 ms, 168 |

With a firm over its log quota (E6), its quiet keys took 8.0 / 17.1 ms and a rival 7.7 / 16.7, in one run of 12 s beside builds.

| Row | Test |
|---|---|
| E5 | `answers_go_only_to_the_process_that_has_sent_the_envelope`, `large_reply_is_copied_to_only_a_few_of_its_clients_links` |
