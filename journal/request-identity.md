# What a cached outcome remembers of its request

## Problem

A retry gets the cached outcome of its request number, and a receipt pairs the retry with that outcome. The cache kept a
63-bit xxh3 of the operation. A client found two orders with one fingerprint in 1.6 s, executed "buy at 50", and got a
receipt for "buy at 5". The fingerprint also left out the expiry, so a request without an expiry could get a receipt that
says `Expired`.

## Options

| Option | Verdict |
|---|---|
| BLAKE3 of the request | 235 ns for a short input (`session-table.md`), against about 500 ns for the whole request. Not built |
| A keyed short hash | The state is replicated, so a faulty firm knows the key. Not built |
| The request's own bytes: expiry, kind and operation | Exact. Built |

An entry grew from 32 to 64 bytes, which holds a plain order with its result. Longer ones allocate.

A `Void`, and a retry of an entry from the initial rules whose fingerprint matches, cannot be compared. They get
`Outcome::Unbound`, which no verifier reads as an execution. A fingerprint that differs still proves a mismatch. A client
that has voided a request with `needs_receipt` and gets `Unbound` sends the operation again: the number is consumed, so it
cannot execute twice, and its outcome is now bound to it.

## Cost

`kestrel-lab bench-engine`, reference flow, median batch. The machine had a load of 30 to 60 on 32 cores, and alternating
runs of one binary ranged from 509 to 779 ns per request. So the variants ran at the same time on one core, where two
copies of one binary agreed within 1.2%. Each row includes the quotas' accounting, and the rows are cumulative.

| Variant | Against the fingerprint |
|---|---|
| Entry built in the reply buffer and then moved | +5 to +12% |
| Written in place; undo entries that a commit drops without reading | +3 to +8% |
| The next free entry prefetched too | +4 to +7% |
| Lengths taken from registers instead of the entry just written; 4 retained entries instead of 2 | +3 to +4% |
| Busy sessions prefetch four entries ahead (kept) | 0 to +4%, typically +2%; the same in the final engine; 0 to +1% on the uniform flow |

**Wrong guesses.** Entries aligned to 64 bytes were no faster (+5 to +10% in the third row's place). Entries of 48 bytes
were no faster than 64 (+2 to +5% in the fourth row's place).

## Other hashes

The session index hashes with a secret that each process draws, and confirms each candidate. The client registry and the
approvals are B-trees, the approvals keyed by BLAKE3. The client library hashes only session ids that its own caller chooses.
