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

## The same code from every install

`cargo install --git` reads neither `.cargo/rustc` nor the flags, so it verified a group 2 to 3 times as slowly, without saying so.
The binary also linked four Ed25519 libraries. `ed25519-simd` does not compile without target features, and `curve25519-dalek` 5.1
omits its IFMA code without a flag, so neither can stay on the fast path.

`kestrel-ifma` now has its own eight-lane arithmetic under `#[target_feature]`. That reverses the earlier refusal of signature code of
our own. It is acceptable because verification has no secrets, and because `ed25519-zebra` remains as the tests' reference. The
binary keeps `aws-lc-rs`, which signs, and `curve25519-dalek`, for scalars and for processors without IFMA. Both paths check the
ZIP 215 equation itself, so a refused group is no longer verified twice.

The keys are known, so each has a table of 4 KiB with a row per 64-bit word of the scalar: 60 doublings instead of 252. A group of
up to four signatures spreads those words over the idle lanes.

Microseconds of thread CPU time per signature, over 1,000 keys, as the median (range) of 7 to 11 runs. The variants of a run shared one
core of an AMD EPYC under a load average of 45 to 65, so they met the same contention.

| Group size | 1 | 4 | 8 | 24 | 100 | 8, all keys new |
|---|---|---|---|---|---|---|
| 0.2.0 in the checkout, IFMA | 24.0 (22.0-27.2) | 13.4 (11.2-17.8) | 6.7 (5.6-8.9) | 6.7 (5.4-8.8) | 6.9 (5.7-9.1) | 7.1 (5.7-9.2) |
| **Now, IFMA** | 17.4 (14.2-21.2) | 5.9 (4.6-7.4) | 4.4 (3.5-5.7) | 4.4 (3.4-5.7) | 4.4 (3.4-5.6) | 13.8 (11.1-17.8) |
| 0.2.0 without the flags (AVX2) | 41.9 (38.0-55.2) | 25.5 (24.2-29.6) | 21.1 (20.3-25.3) | 18.2 (17.1-22.7) | 17.8 (15.8-20.8) | 26.6 (24.4-38.9) |
| **Now, with IFMA disabled** | 43.4 (39.6-57.7) | 25.7 (23.5-28.9) | 20.7 (19.6-24.5) | 17.8 (16.6-21.9) | 16.8 (15.4-19.5) | 25.7 (23.9-37.6) |

A group with a new key costs twice what it did, once. The cache holds 16,384 keys per process.

| Step | Gain by itself |
|---|---|
| The tables alone | 6.7 to 6.4 us in groups of 8. Counting multiplications had predicted a factor of 2, but 1,000 tables do not fit the L2 cache |
| Spreading a small group over the lanes | A single signature from 41 to 29 us, in separate runs. Without it, it was slower than before |
| Prefetching each whole table first | 6.7 to 6.5 us, within the noise. Removed |
| Prefetching the next digits' entries before each run of doublings | 5.8 to 4.4 us |
| Enabling AVX-512DQ | 6.4 to 5.8 us. LLVM turns the shifts for 19 x into a multiplication, which takes six instructions without it |

| Row | Test |
|---|---|
| C, public edge cases | `verifier::tests`: the 196 vectors of ZIP 215, every encoding that is not canonical, and generated cases of the kinds in `ed25519-speccheck`, on both paths against `ed25519-zebra`. Once, 30,000 random groups with torsion and flipped bits also agreed |
| Limb overflow | `arithmetic_on_extreme_limbs_equals_that_of_integers` |
