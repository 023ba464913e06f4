# Links over UDP

## Problem

Across machines the `network` stage exceeds its budget. Those machines spend about 25 us of CPU per packet, TCP's
acknowledgements included, and bare I/O in the same topology had a 20 to 34% lower p50 over UDP.

## The prototype

The commit "Carry links over UDP as a prototype" has it, and the next one removes it. It lies beneath `Link` and its encryption,
takes 600 lines, and changed no other crate.

- After the handshake each end binds one UDP socket, and announces its port over TCP.
- A datagram fits the route's MTU. It carries its stream offset, and acknowledges the opposite stream. A receiver acknowledges
  separately only a probe, a quarter of its window, or after 60 ms without sending.
- The receiver reports a gap at once. The sender repeats its last segment after 8 to 30 ms without an acknowledgement.
- Bytes beyond the window of 1 MiB, and segments that are 300 ms old, go over the TCP connection. So a state transfer keeps TCP's
  congestion control, and the kernel still detects a dead host.

Not built: QUIC, which by default acknowledges every second packet, and one socket per process, which would have had to
distribute datagrams among the threads that own the links.

On one machine, histories of 1,000 keys through four relays were verified, also at an MTU of 1,500 with 1% loss.

## Figures

All are from separate machines, with 1,000 keys, 150,000 requests/s and an MTU of 60,000. Separate runs decided nothing:

| Transport | p50 / p99 in ms of each run |
|---|---|
| TCP | 23.3 / 122, 17.6 / 35, 18.5 / 39, 20.6 / 42 |
| UDP on all links | 21.0 / 37, 14.9 / 28, 18.9 / 33 |
| UDP except between clients and relays | 19.9 / 38, 18.8 / 36, 18.6 / 52 |

In one run of 60 s, all processes then drew the same transport anew every 300 ms:

| UDP on | p50 ms | p97 ms |
|---|---|---|
| No link | 22.4 ± 0.3 | 35.3 |
| Links between clients and relays | 21.4 | 32.4 |
| Links to and between replicas | 21.2 | 32.5 |
| All links | 20.8 ± 0.4 | 31.2 |

That overstates the gain a little: the TCP intervals still made one empty UDP read per event, and repeated the unacknowledged
segments when they began. Probe timeouts of 8 and 30 ms gave the same latency. Probes, separate acknowledgements and gap reports
were 0.1 to 0.2% of the datagrams of a replica, a relay and a client.

## Decision

TCP stays. The acknowledgements did disappear, but the guess that Kestrel would gain as much as bare I/O was wrong: it gains 7% at p50.
That does not pay for a transport without congestion control below its window, three descriptors per link, a range of open UDP
ports, and headers that would still need authentication.

## At an MTU of 1,500, with 0.1% loss

Alternating, unverified runs of 6 to 10 s, p50 / p99 in ms. The floor took 16.3 / 77 over TCP.

| Transport | Runs |
|---|---|
| TCP with `bbr` | 20.0 / 79, 23.6 / 57, 25.9 / 61, 21.9 / 72, 24.5 / 59, 21.2 / 47; one run that started late, 34 / 264 |
| TCP with `reno` | 20.6 / 81, 22.5 / 81, 22.6 / 54, 22.4 / 60 |
| UDP on all links | 14.9 / 28, 17.4 / 57, 22.4 / 45, 17.4 / 38, 18.5 / 55, 19.4 / 38, 18.5 / 42 |

Here UDP gains about 18% at p50 and 30% at p99, and the congestion control does not explain that. These runs came after the decision, and weaken it: datagrams are
the largest gain that has been measured and not taken. They first need congestion control and authenticated headers.
