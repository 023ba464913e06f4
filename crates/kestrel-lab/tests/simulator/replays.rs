//! Replays of a client's envelopes neither hide censorship nor displace its new envelopes (rule F7).

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_book::{
    ClientOrderId, MarketOperation, NewOrder, Operation, OperationResult, Price, Quantity, Side,
};
use kestrel_lab::simulator::check::history::FinalOutcome;
use kestrel_lab::simulator::{
    CheckResult, Counter, Endpoint, MessageKind, Packet, Payload, Verdict, Violation, World,
};
use kestrel_node::effect::Suspicion;
use kestrel_protocol::batch::{BatchContent, BatchKind, HistoryPoint};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::envelope::{ENVELOPE_BYTES_MAX, Envelope};
use kestrel_protocol::ids::{ClientId, SessionId, Timestamp, View};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::nonce::NonceGenerator;

use crate::raw_client::*;
use crate::support::*;

const LOG_QUOTA: usize = 128 << 10;
const REPLACEMENT_TIME_MAX: Duration = to_duration(1000);
const ORDER_ID: ClientOrderId = ClientOrderId(u64::MAX);

fn run_with_quota(log_quota: usize, scenario: impl Fn(&mut World) -> CheckResult) {
    run_configured_scenario(
        |configuration| {
            configuration.limits = Limits::default();
            configuration.log_quota = log_quota as u64;
        },
        scenario,
    );
}

/// A primary that sends only heartbeats and the proposals of the test.
struct ScriptedPrimary {
    view: View,
    backups: Vec<usize>,
    tip: HistoryPoint,
}

impl ScriptedPrimary {
    /// Holds the envelopes and forwards that are sent to the current primary, for [`World::take_held_packets`].
    fn replace_primary(world: &mut World) -> Self {
        let liar = Endpoint::Node(world.get_primary());
        world.mark_faulty(world.get_primary());
        world.set_interceptor(move |packet| {
            if packet.target == liar && (is_forward(packet) || get_envelope(packet).is_some()) {
                Verdict::Hold
            } else if (packet.source == liar || packet.target == liar)
                && packet.payload.get_kind() != MessageKind::Heartbeat
            {
                Verdict::Drop
            } else {
                Verdict::Deliver
            }
        });
        let backups = list_backups(world);
        Self {
            view: world.get_view(),
            tip: world.get_synced_state(backups[0]).tip,
            backups,
        }
    }

    fn propose_batch(&mut self, world: &mut World, timestamp: Timestamp, envelopes: Vec<Envelope>) {
        let content = BatchContent {
            parent: self.tip,
            timestamp,
            kind: BatchKind::PROPOSED,
            envelopes,
        };
        self.tip = inject_proposal(world, &self.backups, content);
    }
}

fn is_forward(packet: &Packet) -> bool {
    matches!(packet.payload, Payload::Peer(PeerMessage::Forward { .. }))
}

/// Completes `round_count` bursts of 1,200 requests of client 0, and returns its submissions to the primary.
fn record_submissions(world: &mut World, round_count: usize) -> Result<Vec<Packet>, Violation> {
    let primary = Endpoint::Node(world.get_primary());
    let packets = record_packets(world, move |packet| {
        packet.target == primary && get_envelope(packet).is_some()
    });
    for _ in 0..round_count {
        let requests =
            Vec::from_iter((0..1200).map(|_| world.submit_operation(0, vec![0xff; 200])));
        world.wait_for_completion(requests[1199])?;
    }
    world.run_for(to_duration(20))?;
    world.heal_network();
    Ok(packets.take())
}

fn wait_for_next_view(world: &mut World) -> CheckResult {
    let view = world.get_view();
    world.wait_until("the next view begins", |world| world.get_view() > view)?;
    world.run_for(to_duration(50))
}

/// Takes the envelopes of `packets` until they have `byte_count` bytes.
fn take_replays<'a>(
    packets: &mut impl Iterator<Item = &'a Packet>,
    byte_count: usize,
) -> Vec<Envelope> {
    let mut envelopes = Vec::new();
    while envelopes.iter().map(Envelope::get_size).sum::<usize>() < byte_count {
        envelopes.push(get_envelope(packets.next().unwrap()).unwrap().clone());
    }
    envelopes
}

/// Requires the replacement of a primary that orders client 0's envelopes after `delay` or never. It begins with
/// `initial_bytes` of `old_packets`, and answers each forward with `answer_bytes` of them.
fn check_replacement(
    world: &mut World,
    old_packets: &[Packet],
    delay: Option<Duration>,
    (initial_bytes, answer_bytes): (usize, usize),
) -> CheckResult {
    let mut replays = old_packets.iter().cycle();
    let mut primary = ScriptedPrimary::replace_primary(world);
    for envelope in take_replays(&mut replays, initial_bytes) {
        primary.propose_batch(world, world.get_wall_time(), vec![envelope]);
    }

    let deadline = world.get_time() + REPLACEMENT_TIME_MAX;
    let mut delayed = VecDeque::new();
    while world.get_view() == primary.view {
        let now = world.get_time();
        assert!(now < deadline, "{:?}", list_suspicions(world));
        world.submit_request(0);

        let packets = world.take_held_packets();
        let submitted = packets.iter().filter_map(get_envelope);
        delayed.extend(submitted.filter_map(|envelope| Some((now + delay?, envelope.clone()))));
        let has_forward = packets.iter().any(is_forward);
        let mut envelopes = take_replays(&mut replays, usize::from(has_forward) * answer_bytes);
        while let Some((_, envelope)) = delayed.pop_front_if(|(due_at, _)| *due_at <= now) {
            envelopes.push(envelope);
        }
        primary.propose_batch(world, world.get_wall_time(), envelopes);
        world.run_for(to_duration(2))?;
    }

    let count_suspicions = |reason| world.get_count(Counter::Suspected(reason));
    assert!(
        count_suspicions(Suspicion::Censorship) + count_suspicions(Suspicion::Delay) > 0,
        "{:?}",
        list_suspicions(world)
    );
    Ok(())
}

fn run_with_censorship_and_delay(
    log_quota: usize,
    scenario: impl Fn(&mut World, Option<Duration>) -> CheckResult,
) {
    for delay in [None, Some(to_duration(20))] {
        run_with_quota(log_quota, |world| scenario(world, delay));
    }
}

#[test]
fn primary_that_answers_forwards_with_replays_of_its_own_view_is_replaced() {
    run_with_censorship_and_delay(8 << 20, |world, delay| {
        let packets = record_submissions(world, 1)?;
        check_replacement(world, &packets, delay, (0, ENVELOPE_BYTES_MAX))
    });
}

#[test]
fn primary_that_answers_forwards_with_distinct_envelopes_of_an_earlier_view_is_replaced() {
    run_with_censorship_and_delay(8 << 20, |world, delay| {
        let packets = record_submissions(world, 4)?;
        wait_for_next_view(world)?;
        check_replacement(world, &packets, delay, (0, ENVELOPE_BYTES_MAX))
    });
}

#[test]
fn primary_that_exhausts_its_victims_quota_with_replays_is_replaced() {
    run_with_censorship_and_delay(LOG_QUOTA, |world, delay| {
        let packets = record_submissions(world, 1)?;
        wait_for_next_view(world)?;
        check_replacement(world, &packets, delay, (4 * LOG_QUOTA, 0))
    });
}

/// Returns `count` envelopes of 30 KB with consecutive nonces, from a second process that has client 0's key.
fn create_process_packets(world: &World, count: usize) -> Vec<Packet> {
    let mut nonces = NonceGenerator::default();
    let create_packet = |_| {
        let nonce = nonces.generate_nonce(world.get_view(), u64::MAX);
        let submission = create_submission(world, ClientId(0), nonce, create_filler());
        create_submission_packet(world, world.get_primary(), submission)
    };
    (0..count).map(create_packet).collect()
}

#[test]
fn primary_that_answers_forwards_with_envelopes_of_another_process_is_replaced() {
    run_with_censorship_and_delay(8 << 20, |world, delay| {
        let packets = create_process_packets(world, 400);
        world.run_for(to_duration(20))?;
        check_replacement(world, &packets, delay, (0, ENVELOPE_BYTES_MAX))
    });
}

/// The process has sent 2 MiB before the censored envelope. The primary orders 60 KB of them per 50 ms.
#[test]
fn primary_that_orders_a_long_backlog_slowly_is_replaced() {
    run_with_quota(8 << 20, |world| {
        let mut packets = create_process_packets(world, 70);
        let censored = packets.pop().unwrap();
        world.run_for(to_duration(20))?;
        let mut primary = ScriptedPrimary::replace_primary(world);
        for &backup in &primary.backups {
            let target = Endpoint::Node(backup);
            world.inject_packet(Packet {
                target,
                ..censored.clone()
            });
        }

        let deadline = world.get_time() + REPLACEMENT_TIME_MAX;
        let mut backlog = packets.iter();
        world.run_for(to_duration(6))?;
        while world.get_view() == primary.view {
            let envelopes = take_replays(&mut backlog, ENVELOPE_BYTES_MAX);
            primary.propose_batch(world, world.get_wall_time(), envelopes);
            world.run_for(to_duration(50))?;
            assert!(world.get_time() < deadline, "{:?}", list_suspicions(world));
        }
        assert!(world.get_count(Counter::Suspected(Suspicion::Censorship)) > 0);
        Ok(())
    });
}

/// The primary censors one request, and collects the envelopes that the client sends behind it.
#[test]
fn primary_that_answers_forwards_with_withheld_envelopes_is_replaced() {
    const CENSORED_OPERATION: [u8; 16] = [0xee; 16];
    let is_censored = |envelope: &Envelope| {
        let mut windows = envelope.get_body().windows(CENSORED_OPERATION.len());
        windows.any(|window| window == CENSORED_OPERATION)
    };
    run_with_quota(8 << 20, |world| {
        record_submissions(world, 1)?;
        let mut primary = ScriptedPrimary::replace_primary(world);
        let mut withheld = VecDeque::new();
        for index in 0..1200 {
            let is_target = index == 400;
            let operation = if is_target {
                &CENSORED_OPERATION[..]
            } else {
                &[0xff; 200]
            };
            world.submit_operation(0, operation.to_vec());
        }

        let deadline = world.get_time() + REPLACEMENT_TIME_MAX;
        while world.get_view() == primary.view {
            assert!(world.get_time() < deadline, "{:?}", list_suspicions(world));
            let mut envelopes = Vec::new();
            let mut answer_bytes = 0;
            for packet in world.take_held_packets() {
                match &packet.payload {
                    Payload::Peer(PeerMessage::Forward { submission, .. }) => {
                        if is_censored(&submission.envelope) {
                            answer_bytes = ENVELOPE_BYTES_MAX;
                        } else if !envelopes.contains(&submission.envelope) {
                            withheld.retain(|envelope| *envelope != submission.envelope);
                            envelopes.push(submission.envelope.clone());
                        }
                    }
                    _ => withheld.extend(
                        get_envelope(&packet)
                            .filter(|envelope| !is_censored(envelope))
                            .cloned(),
                    ),
                }
            }
            while answer_bytes > 0
                && let Some(envelope) = withheld.pop_front()
            {
                answer_bytes = answer_bytes.saturating_sub(envelope.get_size());
                envelopes.push(envelope);
            }
            primary.propose_batch(world, world.get_wall_time(), envelopes);
            world.run_for(to_duration(4))?;
        }
        let count = world.get_count(Counter::Suspected(Suspicion::Censorship));
        assert!(count > 0, "{:?}", list_suspicions(world));
        Ok(())
    });
}

/// Sends every replica `copy_count` replays of `packet` per 2 ms. Client 0's requests must not be refused or delayed.
fn check_service_beside_replays(
    world: &mut World,
    packet: &Packet,
    copy_count: usize,
) -> CheckResult {
    let suspicions = list_suspicions(world);
    let count_refusals = |world: &World| world.get_client(0).get_statistics().retry_later_count;
    let refusal_count = count_refusals(world);
    for round in 0..30 {
        let mut requests = Vec::new();
        for _ in 0..5 {
            for node in (0..world.get_node_count()).flat_map(|node| vec![node; copy_count]) {
                let target = Endpoint::Node(node);
                world.inject_packet(Packet {
                    target,
                    ..packet.clone()
                });
            }
            requests.push(world.submit_request(0));
            world.run_for(to_duration(2))?;
        }
        assert!(world.get_completion(requests[0]).is_some(), "round {round}");
    }
    assert_eq!(count_refusals(world), refusal_count);
    assert_eq!(list_suspicions(world), suspicions);
    Ok(())
}

#[test]
fn relay_that_replays_past_the_log_quota_displaces_no_new_envelope() {
    run_with_quota(4 * LOG_QUOTA, |world| {
        let packets = record_submissions(world, 1)?;
        check_service_beside_replays(world, &packets[0], 1)?;
        assert!(world.get_count(Counter::RefusedEnvelope) > 100);
        Ok(())
    });
}

#[test]
fn relay_that_replays_past_the_envelope_rate_displaces_no_new_envelope() {
    run_with_quota(8 << 20, |world| {
        let packets = record_packets(world, |packet| get_envelope(packet).is_some());
        complete_requests(world, 1)?;
        world.heal_network();
        check_service_beside_replays(world, &packets.take()[0], 70)
    });
}

fn execute_operation(world: &mut World, operation: Vec<u8>) -> Result<OperationResult, Violation> {
    let request = world.submit_operation(0, operation);
    match world.wait_for_completion(request)?.outcome {
        FinalOutcome::Executed { result, .. } => Ok(codec::decode(&result).unwrap()),
        outcome => panic!("expected an executed request, got {outcome:?}"),
    }
}

/// Returns a renewal with the shortest timeout.
fn encode_renewal() -> Vec<u8> {
    let (session, timeout_us) = (SessionId(0), 0);
    MarketOperation::RenewSessionLease {
        session,
        timeout_us,
    }
    .encode()
}

/// Each liar advances batch time as far as the backups accept, orders no renewal, and answers forwards with replays.
#[test]
fn lease_of_a_renewing_client_outlasts_two_lying_primaries() {
    run_with_quota(8 << 20, |world| {
        let packets = record_submissions(world, 1)?;
        let mut replays = packets.iter().cycle();
        wait_for_next_view(world)?;
        let symbol = "KESTRELS".parse().unwrap();
        let order = NewOrder::new(ORDER_ID, symbol, Side::Buy, Some(Price(100)), Quantity(10));
        assert!(execute_operation(world, codec::encode(&Operation::New(order)))?.is_accepted());
        assert!(execute_operation(world, encode_renewal())?.is_accepted());

        let renewed_at = world.get_time();
        let mut renewal_count = 0;
        for _ in 0..world.get_cluster().get_fault_limit() {
            world.heal_network();
            drop_packets(world, |packet| get_envelope(packet).is_some());
            world.run_for(to_duration(100))?;
            let mut primary = ScriptedPrimary::replace_primary(world);
            while world.get_view() == primary.view {
                let elapsed = world.get_time() - renewed_at;
                if elapsed.as_secs() > renewal_count {
                    renewal_count += 1;
                    world.submit_operation(0, encode_renewal());
                }
                let has_forward = world.take_held_packets().iter().any(is_forward);
                let envelopes =
                    take_replays(&mut replays, usize::from(has_forward) * ENVELOPE_BYTES_MAX);
                let skew_us = (5 * elapsed.as_micros() as u64).min(1_950_000);
                let timestamp = Timestamp(world.get_wall_time().0 + skew_us);
                primary.propose_batch(world, timestamp, envelopes);
                world.run_for(to_duration(4))?;
            }
        }

        world.heal_network();
        let result = execute_operation(world, codec::encode(&Operation::GetOrder(ORDER_ID)))?;
        assert!(matches!(result, OperationResult::Order(_)), "{result:?}");
        // The shortest lease covers this, one renewal interval and the skew in both directions.
        assert!(world.get_time() - renewed_at < 2 * REPLACEMENT_TIME_MAX + to_duration(1000));
        Ok(())
    });
}
