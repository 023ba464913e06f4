# Signature verification at the primary

## Problem

With 1,000 client keys at 150 requests/s each, nearly every envelope holds one request, so the primary would verify about
130,000 signatures/s. At the 30 to 38 us of `roofline.md` that is all of its four client threads. The first 1,000-key
rehearsal saturated, and this was taken to be the cause. It was only the second one (`network.md`).

## Options

Microseconds per signature with distinct keys, best of 25 loops, on an AMD EPYC (family 26) under a load average of 60.
Repetitions differed by up to a factor of 3, so each cell is the lowest seen. One point decompression takes 3.7 us, and the
library does two per signature.

| Batch size | 4 | 8 | 24 | 128 |
|---|---|---|---|---|
| `ed25519-zebra` 4, AVX2 | 24.7 | 22.4 | 21.8 | 18.7 |
| `ed25519-zebra` 5, AVX2 | 24.2 | 22.9 | 22.0 | 18.8 |
| `ed25519-zebra` 5, AVX-512 IFMA | 17.9 | 16.6 | 16.1 | no quiet loop |
| Multiscalar multiplication alone, AVX2 | 15.4 | 13.1 | 12.2 | 9.3 |
| The same, IFMA | 8.5 | 6.7 | 6.7 | 4.1 |

| Option | Gain by itself | Verdict |
|---|---|---|
| IFMA code of `curve25519-dalek` 5 | 22 to 16 us. None on the cluster while the backups were the bottleneck | Chosen. The processor selects the code at run time, but the library compiles it only with the flag in `.cargo/config.toml` |
| Our own batch equation over the library's group operations, with cached decompressed keys (24336fe) | One decompression less, so about a quarter; derived, not timed alone. The primary's client threads used 2.1 to 2.3 cores with it and 2.4 to 2.9 without, on different machines and with different coalescing | Built, tested against the library's verdicts, and removed (5b6497a): it is signature code of our own |
| Batches of up to 128 frames, not 24 | None: 3.33 against 3.34 cores, p99 92 against 80 ms | Not adopted |
| Eight client threads | Not run. The primary already uses 5.4 to 6 of its 8 virtual cores | |
| A precomputed table per key | Not built. It is 30 KB per key, and needs our own equation too | |
| The primary accepts a MAC without the signature | Would remove the cost | Rejected. A client could put a request into the log that the audit cannot attribute to it |

`cargo install --git`, and any build that sets `RUSTFLAGS`, does not read the flag and gets the AVX2 code. The verdicts are
the same.

## What remains

On the 8-core test machines an envelope still costs the primary's client threads about 35 us, with reading and the reply.
That is 2.8 cores at 83,000 envelopes/s. Clients that coalesce more gained far more than faster arithmetic did.

## Eight signatures at a time

With the ordering work out of the way, the stage trace showed envelopes waiting in the primary's client threads. Microseconds per
signature, by the number verified together, on a processor with AVX-512 IFMA:

| Verifier | 1 | 4 | 12 | 128 |
|---|---|---|---|---|
| `ed25519-zebra` | 34 | 26 | 24 | 14 |
| `ed25519-dalek` with the keys kept decompressed | 27 | 19.5 | 16.7 | 10.5 |
| `ed25519-simd`, eight lanes (on a loaded machine) | 60 | 14 | 9.8 | 8 |

| Option | 1,000 keys across machines, ms | Verdict |
|---|---|---|
| Before | 36 to 48 / 75 to 127 | |
| A pool of verifier threads | 48 / 90 against 36 to 40 / 75 to 82 | Removed. The machine had no idle CPU, and the hand-offs cost more |
| Eight lanes where the processor has IFMA, and `ed25519-dalek` for a single signature and elsewhere | 22.6 / 45 | Chosen |
| A relay or a backup vouches for the signatures | | Rejected. A relay is trusted for nothing, and one backup could put unattributable requests into the log |

The vector library needs its target features at compile time. `.cargo/rustc` enables them for that crate alone, and
`kestrel-ifma` calls it only after a run-time check. Without IFMA, an envelope still costs the primary about 36 us.

Client MACs are now SipHash-2-4 with 128 bits. A keyed BLAKE3 call per replica and envelope had been a visible share of the
client's and the backups' profiles; the change was not timed by itself.
