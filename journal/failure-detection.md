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
can therefore be delayed until the primary's term ends.

## Withheld envelopes and chosen nonces (D1)

Rule F7 stopped replays, but an envelope that the primary has withheld is no replay. A client whose first request is censored retransmits
its whole window, which supplies the answers to the next forwards.

| Option | The simulated liar is replaced after |
|---|---|
| 32 KiB of backlog end the watch | 9 s, by rotation |
| The primary must order the envelope itself after 200 ms | Not built: it reorders correct clients at saturation |
| The backup forwards the same envelope again, up to 65 times | 1.05 s, and by calculation 4 s on a shared key. The test's limit was wrongly raised to 1.5 s |
| Also charge a forward's bytes once instead of twice | Under 1 s, but a primary that ignores a paused client's forwards was then not replaced within 1 s. Not kept |
| Only the same process's envelopes are backlog, for 600 ms, and then the envelope itself is due in 200 ms | Just over 1 s: the budget for forwards delayed the first one by 188 ms |
| **The same with 500 ms** | Under the restored limit of 1 s |

A bound in bytes cannot give a bound in time, because the liar's own firm can use up the backups' budget for forwards. The price of a bound in time: a correct primary whose
queue for one process exceeds both 400 ms and 256 KiB orders the envelope out of turn, and the client retransmits those sessions.

| Row | Test |
|---|---|
| D1, withheld | `replays::primary_that_answers_forwards_with_withheld_envelopes_is_replaced`, `primary_that_orders_a_long_backlog_slowly_is_replaced` |
| T5, shared key | `replays::primary_that_answers_forwards_with_envelopes_of_another_process_is_replaced` |
| T16 | `saturation::backlog_of_several_seconds_does_not_make_a_correct_primary_suspect` |

A client could also make the backups take a correct answer for replays: with decreasing nonces after 128 gaps, or with repeated ones that overtook the
promoted envelopes in the batch for the fair queue. `FairQueue` now prevents both.
