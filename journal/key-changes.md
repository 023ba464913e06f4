# Which key counts around an eviction (D7, D8, D10)

## Problem

Replicas authenticated a firm's envelopes by the key in their final state, which differs between them around a change. The first guess was to
empty the primary's queue at the change. Two further tests failed without any queued envelope: a correct proposal that the approval overtook
halted six backups, and a backup whose final state lagged voted for the evicted key in the new configuration.

| Option | Result |
|---|---|
| Empty the queue | Covers one of the three cases |
| Verify firm signatures in the engine | Not built: it needs a rules version, and still blames the primary |
| Choose the key by the view's configuration (M7) | Chosen. It needs no state, and a reader of the log finds the key from the view starts |

Rules version 3 also drops the evidence and the pending suspension of a replaced key. Otherwise one liar's approval completed the quorum against the new key.

## Users of a member's or firm's key

| User | Change | Row: test |
|---|---|---|
| Primary's queue, forwards, watches, votes | The view's key | D7: the first three tests of `key_changes` |
| Sampler, `firm approve suspend` | The key at the sequence | D8: `envelopes_of_a_replaced_firm_key_are_no_evidence_against_the_new_key` |
| Engine | Stale evidence | D8: `neither_evidence_nor_approvals_against_a_replaced_firm_key_suspend_the_new_one` |
| Salvage | Also accepts the key in force | None |
| Subscribers, and so gateways and Python | Discard the evicted key's pages | D10: `claims_of_an_evicted_replica_do_not_help_two_later_liars_to_hide_a_fill` |
| Event backfill | No confirmation across a change | D10: `two_later_liars_cannot_confirm_the_answer_of_an_evicted_one` |
| Startup query | Discards the evicted key's answer | D10: `startup_answer_of_an_evicted_key_does_not_count_toward_a_rejoin` |
| Stored configurations | Writable under systemd, and otherwise kept in the user's state directory | D10: `every_systemd_unit_can_store_a_change_of_members`, `client_that_cannot_write_beside_its_cluster_file_remembers_an_eviction` |
| Replies at clients and relays, peer links, attached firm keys | None: they already discarded the key | |

An audit that started from a checkpoint between an approval and the start of its configuration reported the old key's envelopes as invalid. It now
takes that key from the chain (`firm_key_stays_valid_in_a_log_that_begins_between...`). Left open, by reading: the audit accepts a firm's later key for
an earlier batch of the same run, which only that firm can have signed.
