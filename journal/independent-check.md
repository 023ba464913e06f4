# The independent check

A model that wrote none of the product listed the promises, read the new code, recorded what clients sent and received under
faults, and compared the record with the promises. Other work loaded the 32-core machine throughout, with load averages of 25 to
180, so no latency of the real processes means anything.

## Release 0.3.0, at 12dd354

### Promises and records

| Promise | Record | Result |
|---|---|---|
| P1 to P4 in the simulator | 70,000 seeds from 95,000,000, and 30,080 from 96,000,000 with `--replace-members` | 11.4 million requests, no failure |
| P1, and each FIX order executes once with exactly its reports, through power losses | Ten real power losses of seven replica machines and the gateway's at once, under direct, relayed and FIX load from a ninth | 7,752,327 requests and 150,000 FIX requests verified against each of the seven disks. None refused or unanswered; longest gap 2.4 s |
| The upgrade keeps everything, the gateway's sequence numbers and orders included | `chaos --upgrade-from` 0cd7bdb (seed 9411) and 30394c2 (9412): killed under load, then 60 s of faults at 10,000 requests/s | 971,560 and 872,977 verified, 37,875 and 36,668 of them through FIX |
| P1 to P4 through all four kinds of client, at the reference load | [30 minutes of chaos](#the-long-run) | 249,582,252 verified, none unanswered, no violation |
| A damaged archive is repaired from the peers | One byte of each archive file and checkpoint on six disks; then `data repair` | All seven exported every request 5 s after the restart |

The lead ran the first two rows on other machines, with the checker's commands and script. These promises have a check in each chaos run:

| Promise | Check | It fails in |
|---|---|---|
| P1 to P4 through the library and a relay, and real-time order across all four kinds of client | `verify` | `verify::tests` |
| No FIX order is lost or doubled, and each report is true, also with a lost, old or upgraded directory. A repeated report is flagged, and no MsgSeqNum recurs | `fix::check_record`, and the trader | `chaos::fix::tests` |
| A Python request executes once, unchanged and with the reported result. A voided one, or one from the next number of a resumed session, never does. A recovered result is the original | `python::Record` | `chaos::python::tests` |
| A stream that resumes from its cursor delivers each fill once, in order and with its label, also after its firm's key has changed | The same | The same. It also failed a real run whose Python package predated a change of the stream's pages |
| A change of members or limits needs nothing from clients. Damage on six or seven disks loses nothing | All of these, with `--kestrel` | |
| Up to `f` faults do not stop the service, and every replica rejoins | Each round | |

Leases, drop copies, a standby gateway, the trading day, public streams, receipts and S2 and S3 are in no record of this check. Their
tests and the simulators cover them.

### The long run

The command is in `docs/testing.md`. It ran once, beside a CI run and the upgrade runs, on a host with 15 to 22% steal time. Nobody touched the
cluster. To speed the replay up, it ran with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, which the replicas inherited, and a script moved the
checker's heap to huge pages once a minute.

| Figure | Value |
|---|---|
| Requests | 246.4 million through the library, half of them relayed; 850,361 through FIX; 343,662 through Python, with 290,272 fills |
| Never executed, as their clients were told | 23.6 million refused, which is 157 s of load; 16,278 voided or dropped by a kill; 49,491 dropped by 11 FIX sequence resets |
| Rounds | 82, 35 of them with a lying primary. All 28 with at most `f` faulty replicas were served |
| Faults | 200: 6 replaced members, 7 changes of limits, 10 with damage on many disks, 17 kills of all replicas, 14 lost or old gateway directories |
| Salvages | 36 and 127 s. The second is the longest gap |
| Disk | 14.5 GB at the highest sample, in the last minutes. The final sort was not sampled |
| Time to the verdict | 388 s, against a goal of 120: the replay was 280 s behind, and the check took 108 s |

**One restart took 77 s.** Replica 5 replayed for 12 s, and then needed one state transfer after another, because each next checkpoint was stable
before it had caught up. The cause was not traced. The book ended with 5.4 million orders instead of 2 million, probably because of refused cancels.

### Faults found

No run lost data or gave a wrong answer.

| Found by | Fault | Fix |
|---|---|---|
| Reading | Runs of under 32 ended orders were read again by each search, and never charged. A firm that alternated one live order with 31 expired ones got 32 times its share of the executor with `fok` orders | dadd006, `repeated_fok_check_reads_few_ended_orders_for_each_work_unit` |
| Fuzzing | The `salvage` target failed in its own setup, because the fuzzing build's constant checksums accept a torn frame | Its sample is now killed instead of losing power |

The ten fuzz targets ran for two to four minutes each at 1521a11, without a crash: 8.4 million inputs for `wire`, 8.8 million for `labels`,
and 6,000 to 630,000 for each other. `fix_messages`, `labels` and `configuration_files` are new. The gateway's pages of rows changed afterwards,
and were not fuzzed again.

### Wrong guesses in the harness

- **An upgraded order has one id.** Release 0.1.0 gives each replace a new id before it knows the result, and stores a canceled order under
  its cancel's id. Three versions of the check refused correct runs. It now accepts the id of a rejected replace or of an accepted cancel of
  that order, and no other.
- **A salvage is one more short fault.** At the reference load it stops the cluster for 30 to 80 s on a quiet machine. No step stands out:
  one `data recover` hashed and decompressed 1.2 GB of files in 28 s of CPU time. With `--kestrel`, clients now wait 120 s longer, and salvages get a tenth of a run.
- **The final check is the slow part.** With its temporary files decoded on several threads it takes 3.5 s for 9.5 million requests. The
  replay beside the load is slower: one reference book took up to 6.5 us per request on the loaded host, where 6.7 is real time.

### What the reading found safe

| Mechanism | Why |
|---|---|
| Events on a quorum's local commits (O10) | It is rule C2's condition, counted on authenticated links, in the current view and on the replica's own chain |
| Signatures outside the node's lock | A statement is decided before it is signed, keeps its write position, and is dropped in another view or behind a fence. A proposal is checked again, and one that is dropped has never left |
| The ring of ordered envelopes | Its hash is keyed, and a repeated digest lengthens one chain of 4,096 |
| Two clock checks | A refused check stops only the view of the primary that sent it |
| Session names | They are bounded and owned per firm, and released with their key |
| Answers per process and per batch | Only links that have proved the key are candidates. A replica's local commit follows its reply, so the relay drops none that it needs |
| Freeing the engine before a restore | A quorum has proved the snapshot, and a failed restore stops the replica |
| The gateway's cache of labels | It compares whole ciphertexts |

### Left open

These follow from reading, except the last, and none gives a wrong answer.

| Party | Can | Bound |
|---|---|---|
| A firm with a backlog of over 400 ms | Have up to 256 KiB moved ahead of the fair queue by each overdue forward, of which only the first 32 KiB were charged | The backups' forward budgets, and its log quota |
| A lying primary | Raise the timeout for later silent primaries from 41 to 80 ms, with one silence | Ten minutes; 80 ms was the earlier value |
| Any other firm | Limit a firm with a backlog to 8 MiB/s, with five envelopes per second | That is rule F6 |
| A disk | Keep a damaged archive block that no restart reads. Exports then fail until `data repair` | The error names the file, and not that command |

## Release 0.3.0, at 3d35912

### Promises and records

| Promise | Record | Result |
|---|---|---|
| P1 to P4 in the simulator | 4,000 seeds from each of 91,000,000, 91,100,000 and so on to 92,500,000, every third block with `--replace-members`; 8,000 from 93,000,000 | 72,000 seeds, 8.4 million requests, no failure |
| P1 to P4 through the library, a relay and the gateway | `kestrel-lab chaos --relay --fix-rate 400 --prune` at 40,000 to 60,000 requests/s, seeds 9301 to 9303, 760 s: 156 rounds, 63 with a lying primary | 41.2 million completed, none refused or unanswered, no violation |
| The same with proposals by reference | Those runs dial 127.0.0.2, and sum `kestrel_assembled_proposals_total` | 674,535 assembled proposals |
| Up to `f` faults do not stop the service | The rounds of those runs with at most two faulty replicas | Every client was answered in all 62 |
| The upgrade keeps everything | 0cd7bdb and 30394c2, each twice: all seven killed at 50,000 requests/s after a checkpoint, then 35 s of load on the new build | 3.7 million verified per run, over both builds' histories |
| Old exports verify | Each release's signed log, orders and trades, alone and continued by a new log | Valid |
| Old backups restore | Each release's backup, taken under load and restored after the upgrade; then two other replicas killed | The restored replica completed the quorum for 100,171 verified requests |

The blocks from 91,700,000, the seeds 9302 and 9303, and the second upgrade from each release ran after the fixes below. The longest
gaps, 11 and 13 s, match the two rounds that left three replicas cut off or killed for that long. Not repeated: real power
losses, Python clients, a change of members on real processes, an upgrade of the gateway's directory, and the reference load.

### Faults found

None lost data or gave a wrong answer. Reading found all three, and the runs none: the simulator sends only whole proposals, and
chaos has no client that withholds copies.

**One client could depose a correct, distant primary.** It sends an envelope to the backups, and to the primary just before their
forwards arrive, claiming copies that it never sends. The backups wait a round trip for those and another for the whole proposal,
so the answer takes three round trips where F3 allowed two and 8 ms. Five such envelopes per second stay within the firm's ten misses.
With round trips of 60 ms, two of three backups suspected the primary within 20 envelopes
(`client_that_withholds_its_copies_cannot_depose_a_distant_primary`).

| Option | Verdict |
|---|---|
| Always allow four round trips | A primary that delays by 20 ms would pass from round trips of 4 ms on, instead of 12 |
| Wait at most a few milliseconds for copies | Under overload, late copies would turn references off when they matter most. Not measured |
| Send the answer to a forward whole | It still waits behind an earlier proposal |
| Allow two more round trips after a request for a whole proposal | Chosen. A lying primary can provoke that allowance, and a merely slow one does not |

The first reproduction sent ten envelopes per second, and passed: overlapping stalls count as one.

**A lying backup added 4 ms to every request at moderate load.** A certificate shared the next batch's sync unless a replica's `Stored`
notices were behind. A backup that stored batches and answered no client therefore made the commit path wait for that sync. The
rewritten `simulator/pacing.rs` had dropped this liar, and tried only requests 0.5 and 20 ms apart. A certificate is now synced at once
if its batch came at least 2 ms and three syncs after the previous one. Mean simulated latency, with 0.2 ms per hop and 0.5 ms per sync:

| Requests apart | Healthy | With the liar, before | After |
|---|---|---|---|
| 0.5 ms | 1.26 ms | 1.95 | 1.95 |
| 5 ms | 0.89 ms | 5.11 | 1.25 |
| 20 ms | 0.89 ms | 1.27 | 1.27 |

**A compact proposal had no limit on its entries.** One frame held 140,000 references, each over 20 times as large in memory. A lying
primary could make each backup keep 64 such frames, over 1 GB by calculation, and look every reference up on each poll, under the
lock that the client threads need. The decoder now refuses over 4,096 entries or traces.

### What the reading found safe

| Mechanism | Why |
|---|---|
| References | The rebuilt batch must match the order's digest, which covers every envelope and signature. A copy needs an attached client, and evicts only its own firm's |
| Quorums verified outside the lock | A verdict carries its quorum, is dropped in another view, and counts only while its statement is a candidate. Each collector has one outstanding |
| MACs checked outside the lock | The flag is never decoded, and counts only for the batch that its order names |
| Reports of invalid MACs | With at most `f` faulty replicas, a charge needs a correct backup's report. A forwarded envelope is exempt |
| Firms' accounts | Fresh keys raise a firm's debt to two bursts, and the backups allow three |
| `kestrel-ifma` | Limbs stay below 2^51 + 2^15 and columns below 2^61. Both points are checked to be on the curve, and the formulas are complete, so `z` is never 0. Every equation has a lane, and no lane's error can cancel another's. The scalars are reduced, so their recoding cannot overflow |
| The replaced tests of coalescing and of a driver's handshakes | The first fixes the size of every envelope. The second keeps both bounds, and adds that 128 keys need one connection per replica |

### Left open

These follow from reading, and were not measured. None gives a wrong answer.

| Party | Can | Why it was left |
|---|---|---|
| A firm | Delay each batch with its envelopes by up to a round trip, with copies that arrive just in time | It cannot be told from a distant relay |
| A firm | With round trips over 8 ms, make up to `f` backups look slow by withholding their copies, so that they are skipped as primary | The other replicas cannot see the cause |
| A lying backup | Add the time between two batches, up to 2 ms or three syncs, and at most 4 ms | A second sync per batch would cost the healthy cluster under load |
| `f` lying backups, while a further one is down | Have any client charged for invalid MACs, until the view ends | That is more than `f` faults |
| A stranger at an idle relay | Raise its spacing to 2 ms, with envelopes that nobody answers | Each answered bundle resets it |

## Release 0.2.0

### Promises and records

| Promise | Record | Result |
|---|---|---|
| P1 to P4, through the library, a relay and the gateway | `kestrel-lab chaos --relay --fix-rate 400`, seeds 9101 to 9105, 1,030 s: 237 rounds, 107 with a lying primary | 32.6 million completed, none refused or unanswered, no violation |
| The same through Python, with voids and killed client processes | Six sessions for 70 s, with up to all replicas killed or three paused, against the export | 143,517 executed once, with the reported position and fill, in real-time order. None of 55 voided ones executed |
| The same in the simulator | Seeds 77,000,000 (4,000), 78,000,000 (20,000) and 80,000,000 (6,000); with `--replace-members`, 79,000,000 (15,000) and 81,000,000 (2,500) | No failure |
| The reference load verifies; streams lose nothing | A fresh cluster, 60 s, nine keys with subscribers | 11.0 million verified; no gap or miss in 70 million events |
| The upgrade keeps everything | 0cd7bdb killed under the reference load, then 60 s on the new build | 14.5 million verified. The old log, trades file, receipt and backup verify or restore, and the old log continues into a new one |
| A change of members needs nothing from clients | All seven seats replaced under load: one old replica paused, one killed, and all killed at one fifth approval | 749,258 verified, 4,686 FIX orders with one fill each, and a complete `watch`. The log and receipts verify with the first `cluster.toml` alone |
| Evicted keys are out | The old replica and firm keys; a pending approval of the old firm key; a new key on the old disk and on a backup of 0cd7bdb | Refused; withdrawn; both rejoin |
| Recovery uses every intact byte | Every checkpoint deleted, truncated or flipped, a zeroed block in every log, and one disk gone. Again in configuration 5, with six damaged copies of the chain | Nothing lost |
| Prune needs a signed log | After exports of trades, of evidence and to `/dev/null`; with a truncated and an empty log | Refused |
| A FIX order trades as meant, or is refused | 30 orders with other tags, repeated tags and odd numbers; replaces and resends | As documented |
| A revoked key is out | Streams, `book`, `order list`, `session close` | Refused, and open subscriptions end |
| The trading day holds across an outage | All replicas down across a close and an expiry time; invalid rules, dates and times in force; a kill switch across a restart | Only the order without an expiry rests, and the switch holds |
| Cancel on disconnect cancels all, and only on a disconnect | A FIX session with up to 5,000 orders, some in flight: its socket closed, its gateway paused, killed or stopped; 12 s without replicas, and without a quorum | No order is left after a disconnect, and none is canceled by an outage. An order past its maximum age is rejected |

The fresh and the upgraded cluster were checked again after the members and the trading day had landed, and a seat of the upgraded one was
then replaced. All verified. The machine could then no longer carry 150,000 requests a second, so 1 to 18% were refused. One such run reported
23 stream gaps, which counts streams that do not reach the end within `--timeout`; a second run with `--timeout 120` had none.

Not repeated here: real power losses, 100,000 seeds, and 30 minutes of chaos at the reference load.

### Faults found

**The client threads gave each link an equal turn.** A firm could open thousands of links, and a stranger 1,024, each with a turn of 16
frames. Now the firms take turns, and the links without a key share one rate (`clients/read_queue.rs`). With 100 such links sending
`Detach` frames to one replica, the client threads used 1.8, 2.1 and 3.2 s of CPU time in 3 s before, and 0.11 to 0.14 s after.

- The first rate, 20,000 frames per second and thread, was a wrong guess. Links take turns frame by frame, so each status request costs
  a write, about 24 us on the loaded machine, and a flood of those cost more than before. The rate is now 2,000.
- At that rate 8,192 reconnecting clients would wait for seconds, so a valid attach is not charged.
- Closing a link past its rate was rejected: a relay's link has no key until its first client attaches, and strangers at the relay
  could get it closed.

**The gateway identified a ClOrdID by a 64-bit xxh3,** whose collisions can be constructed. A session that carries several parties' orders
could cancel the wrong one. A ClOrdID of up to 23 bytes is now its own key, and a longer one has 128 bits of BLAKE3. Found by reading; no collision was built.

**After a lossy `data recover` the gateway kept lost orders open.** The gateway's own fix landed first. Three tests of a second, independent
fix passed against it unchanged: a lost order known from its event or from its result alone, a lost fill and cancel, and a loss of other
clients' requests only, each before and after the new history passed the lost positions.

**One firm could let 65,536 leases lapse in one batch.** The trading day's author bounded the lapses by the batch's removal budget.

Rule O10 was cited by the code and missing from the manual.

### What the reading found safe

| Mechanism | Why |
|---|---|
| Three signature implementations | The two fast ones only accept, and their equation implies that of ZIP 215; each refusal goes to `ed25519-zebra`. New tests compare them on all 64 pairs of torsion components, unreduced scalars, points outside the curve and errors that cancel, in every vector lane |
| Votes before the sync | Replies, local commits, reports and `Stored` notices wait for the sync, and a restarted process votes on no proposal in its start view |
| Events before a commit proof (O10) | It is the fast path's condition. The recorder skips batches that it has seen, and `data recover` moves aside events past the certain history |
| Lazy quorums, shared syncs | They change when a signature is verified or a record synced, and never what leaves before that. A liar delays the commit path by at most two 4 ms timers |
| SipHash MACs | The key is secret to one pair, the domain is the last byte, and a reply is covered through its BLAKE3 digest. Only the key's holders can find collisions, and they can forge anyway |

### Left open

None of these gives a wrong answer.

| Party | Can | Why it was left |
|---|---|---|
| A client | Cost a replica one write per link and batch, on up to 64 links per thread | Its copies are charged in bytes only, and a charge per copy would drop those of a key with many processes |
| A firm | Walk a thin symbol's band away from the fair price, with trades between its own clients if it turns their self-trade prevention off | The band bounds one order by design, and a quorum can set the reference price |
| A firm | Delay the cancellation events of clients with higher ids, with a large kill switch or lapse | Those orders no longer trade, and 250,000 are removed per second under load |
| A primary | Delay every lapse of a lease until 7 s after its term, with steps of batch time | A step cannot be told from an outage, and a term lasts at most 9 s |
| A stranger at a relay | Take a link's turn for each of 1,024 connections | The relay has no keys, and its clients fail over |
| The holder of five keys of one old configuration | Deceive a replica with an empty disk, or the verifier of a log that begins at a checkpoint, although both know a later configuration | The manual tells firms to destroy old keys |
| A bad sector in the archive's base | Stop that replica's exports, and so its pruning | `data inspect --archive` names it, the other replicas hold the batches, and `audit prune --log` takes their exports |

## Tests of the known faults

| Row | Test |
|---|---|
| A1 | `operation_with_the_same_fingerprint_is_a_mismatch_except_under_the_initial_rules`, `receipt_that_was_forged_against_the_release_is_never_shown_as_a_trade` |
| A2 | `each_invalid_envelope_is_reported_and_the_later_trades_verify`, `sample_finds_an_invalid_signature_that_a_primary_has_ordered_for_its_own_client`, `quorum_suspends_only_a_client_with_an_invalid_signature_in_the_final_history` |
| A3 | `time_returns_after_every_clock_has_run_a_day_ahead`, `step_back_of_all_clocks_changes_no_sequence_number_and_loses_no_report` |
| A4 | `request_does_not_execute_a_minute_after_its_expiry` |
| A5 | `revoked_key_reads_no_stream_and_its_open_subscriptions_end` |
| A6 | `client_uses_only_the_relays_that_its_firm_names` |
| A7 | `only_a_durable_signed_log_permits_a_prune` |
| A8 | `void_of_an_executed_request_returns_the_receipt_of_its_operation` |
| A9 | `key_of_small_order_is_refused_and_one_from_the_initial_rules_is_revoked` |
| A10 | `lost_directory_executes_no_order_twice`, `resend_that_is_not_provably_new_is_refused` |
| A11 | `reads_leave_a_session_to_its_process`, `session_that_cannot_open_stops_no_other`, `standby_waits_while_the_holder_runs_and_through_an_outage` |
| A12 | `removed_session_gets_its_fills_when_it_is_back` |
| A13 | `field_that_could_change_the_meaning_is_refused_by_its_tag` |
| A14 | `replace_to_the_filled_quantity_or_less_leaves_nothing_open` |
| A15 | `sessions_share_no_order_id_or_execution_id` |
| A16 | `reports_state_the_terms_that_the_book_applies` |
| A17 | `names_that_imitate_a_frame_survive_restarts`, `power_loss_at_every_disk_operation_loses_and_doubles_nothing` |
| A18 | `reset_repeats_the_reports_that_the_trader_has_not_confirmed` |
| A19 | `own_scripts_pass`, with `gaps.def` |
| A20 | `replace_takes_its_own_instruction_and_account`, `request_behind_a_rejected_replace_applies_to_the_last_accepted_order`, `possible_resend_gets_the_status_of_a_known_order_and_enters_an_unknown_one` |
| A21 | `subscriber_waits_for_stopped_replicas_that_may_hold_its_events`, `replacing_every_disk_in_turn_loses_no_fill` |
| A22 | `damage_in_every_checkpoint_needs_no_operator`, `lost_state_is_named_instead_of_a_silent_empty_book` |
| A23 | `orders_that_remain_only_in_seven_damaged_logs_survive` |
| A24 | `damaged_archive_block_costs_only_that_block_and_is_fetched_again` |
| A25 | `prune_drops_the_export_however_many_checkpoints_have_passed`, `trading_replica_prunes_each_export_and_the_series_verifies` |
| A26 | `order_does_not_complete_while_every_sync_is_blocked` |
| B1 | `firm_cannot_exceed_its_orders_through_limits_or_further_clients`, `sessions_are_bounded_per_firm_and_closing_one_frees_it`, `symbols_and_accounts_are_freed_with_their_last_order` |
| B2 | `large_reply_is_copied_to_only_a_few_of_its_clients_links` |
| B3 | `envelopes_of_random_bytes_are_not_ordered`, `revoked_key_adds_next_to_nothing_to_the_log` |
| B4 | `obsolete_checkpoint_offers_cost_a_restarted_replica_one_retry` |
| B5 | `large_frame_that_answers_no_request_closes_its_link_undecoded` |
| B6 | `relay_that_collects_attaches_displaces_only_its_own_route` |
| B7 | `envelopes_whose_digests_share_64_bits_are_told_apart`, `client_that_gives_each_replica_another_envelope_cannot_depose_the_primary` |
| B8 | `connections_without_a_key_shut_out_no_client_peer_scraper_or_file`, `idle_connections_shut_out_no_trader` |
| B9 | `unreadable_log_fences_and_is_kept`, `damaged_archive_block_costs_only_that_block_and_is_fetched_again` |
| B10 | `status_names_the_wrong_clock_and_the_hung_disk_behind_an_outage`, `status_readiness_and_metric_name_a_hung_disk` |
| B11 | `key_whose_process_died_with_a_full_cache_gets_a_named_refusal_and_can_cancel` |
| B12 | `backup_that_replays_a_clients_large_envelopes_does_not_delay_that_client`, `replay_of_any_earlier_envelope_does_not_end_a_live_session`, `replica_that_sends_large_frames_is_read_slowly_and_closes_no_client_link` |
