# Connection limits

## Problem

The limits on handshakes (2,048) and links (8,192) ignored the descriptor limit. Under a limit of 200, the sixth link after a few hundred idle
connections to the metrics port was never accepted, and a failed `open` could end the replica. Links without a key counted like any
other, so 8,192 of them shut every client out.

## Options

None was timed; the choice rests on what each can guarantee.

| Option | Verdict |
|---|---|
| Refuse new connections at the limit | Whoever comes first keeps everyone out |
| Shorter timeouts for anonymous links | Only raises the rate that an attacker needs |
| Evict the oldest anonymous connection | A fast flood evicts a correct client in its handshake |
| **Evict the oldest of the host with the most, and charge authenticated ones to their firm** | Chosen. A flood evicts itself, and one firm's keys cannot fill the table |

A link lives on another thread than its listener. Eviction therefore shuts the socket down through a weak reference, and the owner
drops it at its next event. The descriptor is free only then, so accepting pauses while 16 evicted connections are still open. The listener accepts
eight connections per turn, because a burst would otherwise evict handshakes whose bytes had already arrived.

The first test of the relay passed on the old code: it waited until the anonymous links had timed out. It now also requires that `accept` never
ran out of descriptors.

## Wire versions

A refusal begins with `KSTL`, which the released version reads as the length of an incomplete record, so it prints its usual hint about the version.
The released version refuses by closing in silence. A second connection with a version 1 preface could prove its version, but that is code
only for old programs; the error says instead that this is how version 1 behaves.
