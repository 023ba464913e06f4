# Failover of many keys, and the acknowledgement delay

## D3: hung relays cut off a process with many keys

The reproduction pauses four relays for 20 s under 1,000 keys with leases and 20,000 requests/s. Each row is one run on 32 shared cores.
The client has one thread, and got about half a core at load averages above 60.

| One process, 1,000 keys | Load average | Direct keys after 20 s | Longest request | Orders canceled |
|---|---|---|---|---|
| 0.2.0: one candidate, abandoned after 1 s | Not recorded | 205 | 25.4 s | 9,099 |
| Candidates run side by side and are never abandoned; 8 dials per round | 53 | 588 | 22.4 s | 5,758 |
| The same, 1,024 handshakes per round | 69 | 662 | 33.4 s | 10,044 |
| The same, no limit | 66 | 1,000 | 10.2 s | 10 |
| **1,024 per round; a round reads all ready links; one key probes a hung relay** | 102 | 1,000 | 8.7 s | 5,908 |
| The same | 26 | 1,000 | 4.3 s | 0 |

**Wrong guesses.** The timeout of 1 s was only the first cause. A small dial limit was meant to keep rounds short, but the keys that
had failed over made them long, and the others got 8 dials per long round. Then the replicas logged thousands of handshake timeouts:
a round sent for every key but read at most 1,024 links, so each step of a handshake waited several rounds. The last two changes were
measured only together.

**Shared links.** What remained was the processor time of 7,000 handshakes beside the traffic. So the keys of a driver that leave their
relays share one link per replica. Keys without relays keep their own, so benchmarks of direct clients still measure separate links.
These are alternating runs at load averages of 23 to 60.

| Direct links | Longest request | Orders canceled |
|---|---|---|
| Per key | 4.3, 3.9, 13.2 s | 0, 0, 10,239 |
| **Shared** | 1.9, 1.7, 2.5 s | 0, 0, 0 |

The test of the shared links failed in six of eight runs, for an older cause. A replica announces its view after an attach, and a new view
resets the client's probe count. The hung route then counted as working, and a candidate that had no quorum yet was closed. Such a reset
no longer clears the stall. The runs above precede that change.

## E4: delayed acknowledgements filled the firm's quota

| Option | Verdict |
|---|---|
| Acknowledge bursts at once, and let each session keep two results for 10 s | Free at the reference load, but it fails again with a quota below twice the sessions |
| The replicas announce a nearly full cache | A new message, and a path from the engine to every link of a firm |
| **Acknowledge everything within the 250 ms for which the engine defers a request** | Chosen: it holds for any quota. The delay is 83 ms, and after half of it any envelope carries the acknowledgement |

A request that its session does not follow within about 40 ms now costs one more log entry, and an envelope only if the whole client is idle.
That cost was not measured at the reference load. The reproduction went from 99,842 rejections to none. The async client's mailbox and the
gateway each had a delay of 1 s of their own, which are gone.

| Row | Test |
|---|---|
| D3 | `slow_direct_handshakes_finish_while_all_relays_hang`, `client_without_direct_access_finds_the_only_working_relay_although_it_is_slow`, `driver_with_many_keys_spreads_its_handshakes`, `keys_of_one_driver_share_their_direct_links_and_only_probe_a_hung_relay` |
| E4 | `delivered_results_are_released_before_another_process_is_refused`, `acknowledgements_of_idle_sessions_share_the_envelopes_of_other_sessions` |
