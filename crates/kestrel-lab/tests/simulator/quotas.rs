//! What one client, firm or replica can add to the log, and make the replicas answer.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_book::{ClientOrderId, NewOrder, Operation, Price, Quantity, Side};
use kestrel_lab::simulator::{
    CheckResult, Counter, Endpoint, MessageKind, Packet, Payload, Verdict, Violation, World,
};
use kestrel_node::effect::Suspicion;
use kestrel_node::node::RejectionKind;
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::client::ToClient;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::request::Action;

use crate::raw_client::*;
use crate::support::*;

const LOG_QUOTA: usize = 256 << 10;
/// It belongs to firm 1, and client 0 to firm 0.
const FLOODER: ClientId = ClientId(1);
const FLOOD_SECONDS: usize = 3;

fn run_with_quota(client_count: usize, scenario: impl Fn(&mut World) -> CheckResult) {
    run_configured_scenario(
        |configuration| {
            configuration.limits = Limits {
                clock_skew_max_us: 100_000,
                ..Limits::default()
            };
            configuration.log_quota = LOG_QUOTA as u64;
            configuration.client_count = client_count;
        },
        |world| {
            let replica_count = world.get_cluster().get_replica_count();
            for client in (1..client_count).step_by(replica_count) {
                world.exempt_client(client);
            }
            scenario(world)
        },
    );
}

/// Calls `send_flood` every 2 ms, and returns the sum of `measure_packet`. Client 0 must keep its latency meanwhile,
/// and the primary its view.
fn measure_flood(
    world: &mut World,
    measure_packet: impl Fn(&Packet) -> usize + 'static,
    send_flood: impl Fn(&mut World, usize),
) -> Result<usize, Violation> {
    let total = Rc::new(Cell::new(0));
    let shared_total = Rc::clone(&total);
    world.set_interceptor(move |packet| {
        shared_total.set(shared_total.get() + measure_packet(packet));
        Verdict::Deliver
    });

    let suspicions = list_suspicions(world);
    for round in 0..100 * FLOOD_SECONDS {
        let request = world.submit_request(0);
        for step in 0..5 {
            send_flood(world, 5 * round + step);
            world.run_for(to_duration(2))?;
        }
        assert!(world.get_completion(request).is_some(), "round {round}");
    }
    assert_eq!(list_suspicions(world), suspicions);
    Ok(total.get())
}

/// Returns the size of the envelopes other than client 0's that are ordered during the flood.
fn measure_ordered_bytes(
    world: &mut World,
    send_flood: impl Fn(&mut World, usize),
) -> Result<usize, Violation> {
    let backup = Endpoint::Node(get_backup(world, 1));
    let measure_proposal = move |packet: &Packet| match &packet.payload {
        Payload::Peer(PeerMessage::Proposal(proposal)) if packet.target == backup => {
            let envelopes = proposal.batch.envelopes.iter();
            envelopes
                .filter(|envelope| envelope.get_client() != ClientId(0))
                .map(|envelope| envelope.get_size())
                .sum()
        }
        _ => 0,
    };
    measure_flood(world, measure_proposal, send_flood)
}

fn send_to_all(world: &mut World, client: ClientId, body: &[u8]) {
    for node in 0..world.get_node_count() {
        send_envelope(world, client, node, body.to_vec());
    }
}

#[test]
fn envelopes_of_random_bytes_are_not_ordered() {
    run_with_quota(2, |world| {
        assert_eq!(
            measure_ordered_bytes(world, |world, _| send_to_all(world, FLOODER, &[0xff; 1000]))?,
            0
        );
        assert!(world.get_count(Counter::Rejected(RejectionKind::Malformed)) > 0);
        Ok(())
    });
}

#[test]
fn flood_is_ordered_at_the_rate_of_its_quota() {
    run_with_quota(2, |world| {
        let byte_count = measure_ordered_bytes(world, |world, _| {
            send_envelope(world, FLOODER, world.get_primary(), create_filler())
        })?;
        assert!(
            (FLOOD_SECONDS * LOG_QUOTA..(FLOOD_SECONDS + 2) * LOG_QUOTA).contains(&byte_count),
            "{byte_count}"
        );
        assert!(world.get_count(Counter::RefusedEnvelope) > 0);
        Ok(())
    });
}

#[test]
fn firm_cannot_exceed_its_quota_through_many_clients_and_the_backups() {
    run_with_quota(60, |world| {
        let byte_count = measure_ordered_bytes(world, |world, step| {
            let replica_count = world.get_cluster().get_replica_count();
            let client = ClientId((1 + step % 8 * replica_count) as u32);
            let backup = get_backup(world, 1 + step % (replica_count - 1));
            send_envelope(world, client, backup, create_filler());
        })?;
        assert!(
            (LOG_QUOTA..(FLOOD_SECONDS + 3) * LOG_QUOTA).contains(&byte_count),
            "{byte_count}"
        );
        Ok(())
    });
}

#[test]
fn revoked_key_adds_next_to_nothing_to_the_log() {
    run_with_quota(2, |world| {
        let revocation = codec::encode(&AdminOperation::RevokeClient { client: FLOODER });
        let body = [
            encode_open(),
            encode_request(1, Action::Administer(&revocation)),
        ]
        .concat();
        send_envelope(
            world,
            ClientId::from_firm(ReplicaId(1)),
            world.get_primary(),
            body,
        );
        world.run_for(to_duration(50))?;

        let byte_count = measure_ordered_bytes(world, |world, _| {
            send_to_all(world, FLOODER, &create_filler())
        })?;
        // Each replica can pass on one envelope before it sees the first ordered.
        let envelope_count = byte_count / create_filler().len();
        assert!(envelope_count <= world.get_node_count(), "{byte_count}");
        Ok(())
    });
}

#[test]
fn primary_that_orders_far_past_a_quota_is_replaced() {
    run_with_quota(2, |world| {
        let view = world.get_view();
        let primary = world.get_primary();
        world.mark_faulty(primary);
        drop_packets(world, move |packet| {
            packet.source == Endpoint::Node(primary)
                && packet.payload.get_kind() == MessageKind::Proposal
        });

        let envelope = create_submission(world, FLOODER, 0, create_filler()).envelope;
        let mut parent = world.get_synced_state(primary).tip;
        let mut byte_count = 0;
        while world.get_view() == view {
            // Three seconds of the quota and of what the forwards may add to it, and the skew.
            assert!(byte_count < 32 << 20);
            let mut content = create_next_batch(world, world.get_wall_time());
            content.parent = parent;
            content.envelopes = vec![envelope.clone(); 8];
            byte_count += 8 * envelope.get_size();
            parent = inject_proposal(world, &list_backups(world), content);
            world.run_for(to_duration(2))?;
        }
        assert!(world.get_count(Counter::Suspected(Suspicion::InvalidProposal)) > 0);
        Ok(())
    });
}

/// Caches one page of 20 orders, and returns a body that asks for it 5,000 times.
fn prepare_large_reply(world: &mut World) -> Result<Vec<u8>, Violation> {
    let mut body = encode_open();
    for number in 1..=20 {
        let id = ClientOrderId(u64::MAX - number);
        let order = NewOrder::new(
            id,
            "ACME".parse().unwrap(),
            Side::Sell,
            Some(Price::MAX),
            Quantity(1 << 40),
        );
        body.extend(encode_request(
            number,
            Action::Execute(&codec::encode(&Operation::New(order))),
        ));
    }
    let listing = codec::encode(&Operation::ListOrders { start: None });
    body.extend(encode_request(21, Action::Execute(&listing)));

    send_envelope(world, FLOODER, world.get_primary(), body);
    world.run_for(to_duration(50))?;
    Ok(encode_request(21, Action::Void).repeat(5000))
}

#[test]
fn large_replies_count_against_the_quota() {
    run_with_quota(2, |world| {
        let body = prepare_large_reply(world)?;
        let measure_reply = |packet: &Packet| match &packet.payload {
            Payload::ToClient(ToClient::Reply(reply), _) if packet.source == Endpoint::Node(0) => {
                reply.body.0.len()
            }
            _ => 0,
        };
        let byte_count = measure_flood(world, measure_reply, |world, step| {
            let node = step % world.get_node_count();
            if step % 5 == 0 {
                send_envelope(world, FLOODER, node, body.clone());
            }
        })?;
        // Each reply has 4 MB. The quota alone would admit 35 of them.
        assert!((3 << 20..20 << 20).contains(&byte_count), "{byte_count}");
        Ok(())
    });
}

#[test]
fn client_that_gives_each_replica_another_envelope_cannot_depose_the_primary() {
    run_with_quota(2, |world| {
        let body = encode_request(1, Action::Acknowledge);
        let byte_count = measure_ordered_bytes(world, |world, step| {
            if step % 5 == 0 {
                send_to_all(world, FLOODER, &body);
            }
        })?;
        assert!(byte_count > 0 && world.get_count(Counter::ForwardedEnvelope) > 100);
        Ok(())
    });
}

/// Runs `scenario` with an envelope of 12 KB, most of whose requests the engine throttles.
fn run_with_throttled_body(scenario: impl Fn(&mut World, &[u8]) -> CheckResult) {
    run_configured_scenario(
        |configuration| {
            configuration.limits = Limits::default();
            configuration.log_quota = 1 << 30;
            configuration.client_count = 2;
        },
        |world| {
            world.exempt_client(1);
            prepare_large_reply(world)?;
            scenario(world, &encode_request(21, Action::Void).repeat(2000))
        },
    );
}

#[test]
fn primary_pauses_a_throttled_client() {
    run_with_throttled_body(|world, body| {
        let byte_count = measure_ordered_bytes(world, |world, _| {
            send_envelope(world, FLOODER, world.get_primary(), body.to_vec());
        })?;
        // It offers 18 MB.
        assert!((5 << 20..7 << 20).contains(&byte_count), "{byte_count}");
        Ok(())
    });
}

#[test]
fn pause_of_a_watched_client_is_not_blamed_and_hides_no_censorship() {
    run_with_throttled_body(|world, body| {
        measure_ordered_bytes(world, |world, _| send_to_all(world, FLOODER, body))?;

        let view = world.get_view();
        let primary = world.get_primary();
        drop_packets(world, move |packet| {
            let is_forward = matches!(packet.payload, Payload::Peer(PeerMessage::Forward { .. }));
            packet.target == Endpoint::Node(primary) && is_forward
        });
        for _ in 0..500 {
            world.submit_request(0);
            send_to_all(world, FLOODER, body);
            world.run_for(to_duration(2))?;
            if world.get_view() > view {
                return Ok(());
            }
        }
        panic!("the primary that ignores the forwards of a paused client was not replaced");
    });
}

#[test]
fn backlog_of_cheap_requests_leaves_spare_capacity_and_deposes_nobody() {
    run_configured_scenario(
        |configuration| {
            configuration.limits = Limits::default();
            configuration.log_quota = 1 << 30;
            configuration.client_count = 2;
            configuration.execution_delay_per_kib = Duration::from_micros(25);
        },
        |world| {
            world.exempt_client(1);
            // It offers 60 MB/s, of which the replicas could execute 40. The backups watch one envelope in 40.
            let byte_count = measure_ordered_bytes(world, |world, step| {
                for index in 0..4 {
                    let request = encode_request(index, Action::Execute(&[0xff; 100]));
                    let body = request.repeat(30_000 / request.len());
                    if index == 0 && step % 10 == 0 {
                        send_to_all(world, FLOODER, &body);
                    } else {
                        send_envelope(world, FLOODER, world.get_primary(), body);
                    }
                }
            })?;
            let byte_rate = byte_count / FLOOD_SECONDS;
            assert!((8 << 20..10 << 20).contains(&byte_rate), "{byte_rate}");
            Ok(())
        },
    );
}

#[test]
fn quiet_key_is_not_refused_while_its_firm_is_over_its_quota() {
    run_with_quota(60, |world| {
        // Client 0 and every `replica_count`th after it belong to one firm.
        let flooders = Vec::from_iter((0..60).step_by(world.get_node_count()).skip(1));
        flooders
            .iter()
            .for_each(|client| world.exempt_client(*client));

        for round in 0..20 {
            let request = world.submit_request(0);
            for step in 0..100 {
                let flooder = ClientId(flooders[step % flooders.len()] as u32);
                send_envelope(world, flooder, world.get_primary(), create_filler());
                world.run_for(to_duration(2))?;
                assert!(
                    step < 5 || world.get_completion(request).is_some(),
                    "round {round}"
                );
            }
        }
        assert!(world.get_count(Counter::RefusedEnvelope) > 1000);
        Ok(())
    });
}

/// Offers 10,000 small envelopes per second from 20 keys of one firm, with invalid MACs for `backup_count` backups, and
/// returns the share that is ordered.
fn measure_share_with_invalid_macs(
    world: &mut World,
    backup_count: usize,
) -> Result<f64, Violation> {
    const KEY_COUNT: usize = 20;

    let body = encode_request(1, Action::Acknowledge);
    let offered_bytes = Cell::new(0);
    let ordered_bytes = measure_ordered_bytes(world, |world, step| {
        for index in 0..KEY_COUNT {
            let client = ClientId((1 + index * world.get_node_count()) as u32);
            let mut submission = create_submission(world, client, step as u64, body.clone());
            for offset in 1..=backup_count {
                submission.macs[get_backup(world, offset)] = Default::default();
            }
            offered_bytes.update(|byte_count| byte_count + submission.envelope.get_size());
            send_submission(world, world.get_primary(), submission);
        }
    })?;
    Ok(ordered_bytes as f64 / offered_bytes.get() as f64)
}

fn run_with_many_keys(scenario: impl Fn(&mut World) -> CheckResult) {
    run_configured_scenario(
        |configuration| {
            configuration.limits = Limits::default();
            configuration.log_quota = 8 << 20;
            configuration.client_count = 140;
        },
        |world| {
            (1..140).for_each(|client| world.exempt_client(client));
            scenario(world)
        },
    );
}

#[test]
fn firm_pays_for_the_signatures_that_its_invalid_macs_make_the_backups_verify() {
    run_with_many_keys(|world| {
        let share =
            measure_share_with_invalid_macs(world, world.get_cluster().get_fault_limit() + 1)?;
        assert!((0.05..0.2).contains(&share), "{share}");
        Ok(())
    });
}

#[test]
fn reports_of_invalid_macs_from_at_most_f_backups_cost_a_firm_nothing() {
    run_with_many_keys(|world| {
        let share = measure_share_with_invalid_macs(world, world.get_cluster().get_fault_limit())?;
        assert!(share > 0.99, "{share}");
        Ok(())
    });
}

#[test]
fn backup_that_forwards_envelopes_with_altered_macs_costs_their_client_nothing() {
    run_with_many_keys(|world| {
        let backup = get_backup(world, 1);
        world.mark_faulty(backup);
        measure_ordered_bytes(world, |world, step| {
            let body = encode_request(1, Action::Acknowledge);
            let mut submission = create_submission(world, ClientId(0), step as u64, body);
            submission.macs.fill(Default::default());
            world.inject_packet(Packet {
                source: Endpoint::Node(backup),
                target: Endpoint::Node(world.get_primary()),
                payload: Payload::Peer(PeerMessage::Forward {
                    submission: Box::new(submission),
                    checked_sequence: Default::default(),
                }),
            });
        })?;
        assert_eq!(world.get_count(Counter::RefusedEnvelope), 0);
        Ok(())
    });
}
