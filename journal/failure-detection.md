# Telling an unfair primary from a slow machine

## Problem

A primary that delays one client by 20 ms must be replaced within a second. A correct one must survive packet loss, slow
syncs, stalls of 10 to 40 ms on any machine, and overload. To a backup that times one forwarded envelope, these look alike.

## Options

Each was run in the simulator with the production limits and timers (`failure_detection::`).

| Option | Result |
|---|---|
| Count independent late samples per client | A correct primary was replaced under random stalls, under overload, and when one client's costly requests kept the executors behind. A delayed client with few envelopes was not noticed |
| Also count only the wait that the backup can observe, and keep two kinds of evidence | Built |

The second option separates lateness by what else the primary did. An unfair primary keeps proposing, so other batches
overtake the envelope; four such samples of one client suffice. A stalled primary proposes nothing. It could imitate stalls
on purpose, so those are evidence too, but only ten in close succession.

A primary whose executor is behind closes no batch, and the backups' executors are behind on the same batches. So that time
is excused, until two batches have overtaken the envelope. One is not enough: after a stall the primary can close a batch
before it reads the forward.

## Wrong guess

A backup stopped its watches while it lacked batches before the primary's latest order. One order of a distant sequence
then stopped them for the whole term. Only a quorum's evidence that the backup is behind excuses the primary now.

## Left open

Evidence expires after 600 ms, so that rare accidents never add up. A client with fewer than about two envelopes per second
can therefore be delayed until the primary's term ends. So can one whose old envelopes the primary replays.

## Withheld envelopes and chosen nonces (D1)

Rule F7 stopped replays, but an envelope that the primary has withheld is no replay. A client whose first request is censored retransmits
its whole window, which supplies the answers to the next forwards.

| Option | The simulated liar is replaced after |
|---|---|
| 32 KiB of backlog end the watch | 9 s, by rotation |
| The primary must order the envelope itself after 200 ms | Not built: it reorders correct clients at saturation |
| **The backup forwards the same envelope again, whose backlog is finite** | 1.05 s |
| Also charge a forward's bytes once instead of twice | Under 1 s, but a primary that ignores a paused client's forwards was then not replaced within 1 s. Not kept |

By calculation, a liar still gains up to 4 s against a key whose other processes send over 1 MiB/s. The added forwards stay within their budget of
1 MiB/s per backup, and their cost at saturation has not been measured.

A client could also make the backups take a correct answer for replays: with decreasing nonces after 128 gaps, or with repeated ones that overtook the
promoted envelopes in the batch for the fair queue. `FairQueue` now prevents both.
