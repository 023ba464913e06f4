//! The published attacks on Zyzzyva's view change (Abraham et al., arXiv 1712.01367), and their relatives.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_lab::simulator::{
    CheckResult, Endpoint, MessageKind, Packet, Payload, Verdict, Violation, World,
};
use kestrel_node::node::selection::select_start_base;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, HistoryPoint};
use kestrel_protocol::ids::{ReplicaId, View};
use kestrel_protocol::message::client::ToReplica;
use kestrel_protocol::message::consensus::{
    Certificate, ProposalHeader, Report, Statement, ViewChange, Vote,
};
use kestrel_protocol::message::peer::{PeerMessage, Proposal};
use kestrel_protocol::signed::Signed;

use crate::support::*;

/// The scripts count batches, so no client may add one with an acknowledgement meanwhile.
fn run_without_acknowledgements(scenario: impl Fn(&mut World) -> CheckResult) {
    run_configured_scenario(
        |configuration| configuration.tuning.acknowledgement_delay = to_duration(10_000),
        scenario,
    );
}

/// The primary and `f - 1` backups lie. The next `f + 1` primaries get history `a`, and everyone else gets `b`.
struct Roles {
    view: View,
    liars: Vec<usize>,
    group_a: Vec<usize>,
}

fn assign_roles(world: &mut World) -> Roles {
    let fault_limit = world.get_cluster().get_fault_limit();
    let mut liars = vec![world.get_primary()];
    liars.extend(&list_last_backups(world)[..fault_limit - 1]);
    liars.iter().for_each(|liar| world.mark_faulty(*liar));
    let group_a = (1..=fault_limit + 1)
        .map(|distance| get_backup(world, distance))
        .collect();
    Roles {
        view: world.get_view(),
        liars,
        group_a,
    }
}

fn is_among(endpoint: Endpoint, nodes: &[usize]) -> bool {
    matches!(endpoint, Endpoint::Node(node) if nodes.contains(&node))
}

fn get_peer_message(packet: Packet) -> Option<PeerMessage> {
    if let Payload::Peer(message) = packet.payload {
        Some(message)
    } else {
        None
    }
}

/// Takes the held packets, and returns the votes among them.
fn take_votes(world: &mut World) -> Vec<Signed<Vote>> {
    let messages = world
        .take_held_packets()
        .into_iter()
        .filter_map(get_peer_message);
    messages
        .filter_map(|packet| {
            if let PeerMessage::Vote(vote) = packet {
                Some(vote)
            } else {
                None
            }
        })
        .collect()
}

/// Orders `batch_count` batches at group `a`, and returns their certificate, which no correct replica has seen.
fn certify_fork(
    world: &mut World,
    roles: &Roles,
    batch_count: usize,
) -> Result<Certificate, Violation> {
    let (primary, group_a) = (roles.liars[0], roles.group_a.clone());
    let mut is_b_sent = false;
    world.set_interceptor(move |packet| match packet.payload.get_kind() {
        MessageKind::Submission if packet.source == Endpoint::Client(0) => Verdict::Hold,
        // Retries would make history `b` as long as `a`.
        MessageKind::Submission if std::mem::replace(&mut is_b_sent, true) => Verdict::Drop,
        MessageKind::Vote if is_among(packet.source, &group_a) => Verdict::Hold,
        MessageKind::Proposal if is_among(packet.target, &group_a) => Verdict::Drop,
        MessageKind::ViewChange if is_among(packet.source, &group_a[1..]) => Verdict::Drop,
        MessageKind::Vote | MessageKind::History => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    world.submit_request(0);
    world.wait_until("request a is sent", |world| {
        !world.get_held_packets().is_empty()
    })?;
    let Payload::ToReplica(ToReplica::Submit { submission, .. }) =
        world.take_held_packets().remove(0).payload
    else {
        panic!("the first held packet is not a submission")
    };
    let mut parent = world.get_synced_state(primary).tip;
    for _ in 0..batch_count {
        let envelopes = vec![submission.envelope.clone()];
        let batch = Arc::new(Batch::from(BatchContent {
            parent,
            timestamp: world.get_wall_time(),
            kind: BatchKind::PROPOSED,
            envelopes,
        }));
        let header = world.sign_as(
            primary,
            ProposalHeader {
                view: roles.view,
                parent,
                batch_digest: batch.get_digest(),
            },
        );
        for &node in &roles.group_a {
            let request = PeerMessage::Proposal(Proposal {
                header,
                batch: Arc::clone(&batch),
                macs: vec![submission.macs[node]],
                traces: Vec::new(),
                local: Default::default(),
            });
            world.inject_message(primary, node, request);
        }
        parent = batch.get_point();
    }
    world.run_for(to_duration(10))?;
    let mut votes = take_votes(world);
    votes.retain(|vote| vote.body.0.point == parent);
    let body = votes[0].body;
    votes.extend(roles.liars.iter().map(|liar| world.sign_as(*liar, body)));
    let signatures: std::collections::BTreeMap<ReplicaId, _> = votes
        .iter()
        .map(|vote| (vote.signer, vote.signature))
        .collect();
    let certificate = Certificate {
        body,
        signatures: signatures.into_iter().collect(),
    };
    assert!(certificate.is_valid(world.get_cluster()));
    Ok(certificate)
}

/// Ends the second view, lets the liars report `certificate` first, and returns the reports of the third.
fn show_old_certificate(
    world: &mut World,
    roles: &Roles,
    certificate: &Certificate,
) -> Result<Vec<Report>, Violation> {
    let (view, primary) = (View(roles.view.0 + 2), roles.group_a[1]);
    world.set_interceptor(|packet| match packet.payload.get_kind() {
        MessageKind::Heartbeat | MessageKind::Timeout => Verdict::Deliver,
        MessageKind::Submission if packet.source == Endpoint::Client(1) => Verdict::Deliver,
        _ => Verdict::Drop,
    });
    world.submit_request(1);
    world.wait_until("the third view begins", |world| {
        world.get_synced_state(primary).get_view() == view
    })?;
    for &liar in &roles.liars {
        let report = Report {
            certificate: certificate.clone(),
            batch_digests: Vec::new(),
        };
        let view_change = world.sign_as(liar, ViewChange { view, report });
        world.inject_message(
            liar,
            primary,
            PeerMessage::ViewChange(Box::new(view_change)),
        );
    }
    world.run_for(to_duration(2))?;
    let new_views = record_packets(world, |packet| {
        packet.payload.get_kind() == MessageKind::NewView
    });
    world.wait_until("the third view starts", |_| !new_views.borrow().is_empty())?;
    let Some(PeerMessage::NewView(new_view)) = get_peer_message(new_views.borrow()[0].clone())
    else {
        unreachable!()
    };
    Ok(new_view
        .view_changes
        .iter()
        .map(|signed| signed.body.report.clone())
        .collect())
}

/// The published rule: the longest certificate wins, whatever its view, and over any votes.
fn select_as_published<'a>(reports: impl Iterator<Item = &'a Report>) -> Option<HistoryPoint> {
    reports
        .map(|report| report.certificate.body.0.point)
        .max_by_key(|point| point.sequence)
}

/// Completes `b` in the second view, and returns the third view's reports. With `is_certificate_held`, one correct
/// replica holds the certificate of `a` and misses the second view, so `b` takes the commit path.
fn run_attack(
    world: &mut World,
    batch_count: usize,
    is_certificate_held: bool,
) -> Result<(Certificate, Vec<Report>), Violation> {
    let roles = assign_roles(world);
    let certificate = certify_fork(world, &roles, batch_count)?;
    let request_b = world.submit_request(1);
    let isolated = Vec::from_iter(is_certificate_held.then_some(roles.group_a[1]));
    for &node in &isolated {
        for (signer, _) in &certificate.signatures {
            let vote = certificate.extract_signed(*signer).unwrap();
            world.inject_packet(Packet {
                source: Endpoint::Node(signer.to_index()),
                target: Endpoint::Node(node),
                payload: Payload::Peer(PeerMessage::Vote(vote)),
            });
        }
        world.wait_until("one correct replica holds the certificate", |world| {
            *world.get_synced_state(node).get_certified() == certificate.body.0
        })?;
    }
    world.wait_until("the second view begins", |world| {
        world.get_view() > roles.view
    })?;
    let (first_view, unheard) = (roles.view, roles.group_a[1..].to_vec());
    let mut has_started = false;
    world.set_interceptor(move |packet| {
        let kind = packet.payload.get_kind();
        has_started |= kind == MessageKind::NewView;
        let is_dropped = match &packet.payload {
            Payload::Peer(PeerMessage::Vote(vote)) if vote.body.0.view == first_view => true,
            // Only the start of the view is certified, so the fast path alone can complete `b`.
            Payload::ToClient(..) if kind == MessageKind::LocalCommit => !is_certificate_held,
            _ if kind == MessageKind::ViewChange => is_among(packet.source, &unheard),
            _ if kind == MessageKind::Heartbeat || kind == MessageKind::Timeout => false,
            _ => {
                packet.source == Endpoint::Client(0)
                    || is_among(packet.target, &isolated)
                    || (kind == MessageKind::History && !has_started)
            }
        };
        if is_dropped {
            Verdict::Drop
        } else {
            Verdict::Deliver
        }
    });
    world.wait_for_completion(request_b)?;
    assert_eq!(world.get_view(), roles.view.next());
    let reports = show_old_certificate(world, &roles, &certificate)?;
    let selected = select_start_base(
        &reports.iter().collect::<Vec<_>>(),
        world.get_cluster().get_fault_limit(),
    );
    let is_from_second_view = |report: &Report| {
        report.certificate.body.0.view > roles.view
            && report.iter_points().any(|point| point == selected)
    };
    assert!(reports.iter().any(is_from_second_view));
    Ok((certificate, reports))
}

#[test]
fn old_certificate_does_not_beat_a_newer_fast_completion() {
    run_without_acknowledgements(|world| {
        let (old, reports) = run_attack(world, 1, false)?;
        // In the paper, a fast completion leaves only votes, and no certificate of its view.
        let first_view_reports = reports
            .iter()
            .filter(|report| report.certificate.body.0.view == old.body.0.view);
        assert_eq!(
            select_as_published(first_view_reports),
            Some(old.body.0.point)
        );
        Ok(())
    });
}

#[test]
fn longer_certificate_does_not_beat_a_newer_one() {
    run_without_acknowledgements(|world| {
        let (old, reports) = run_attack(world, 7, true)?;
        assert_eq!(select_as_published(reports.iter()), Some(old.body.0.point));
        Ok(())
    });
}

/// Completes `a b` on the fast path with no certificate, and lets two views confirm without being certified. The
/// liars report only `a`. Returns the first confirmed history.
fn confirm_two_views(world: &mut World, roles: &Roles) -> Result<HistoryPoint, Violation> {
    let liars = roles.liars.clone();
    drop_packets(world, move |packet| match &packet.payload {
        Payload::Peer(PeerMessage::ViewChange(_)) => is_among(packet.source, &liars),
        payload => payload.get_kind() == MessageKind::Vote,
    });
    complete_requests(world, 2)?;
    let witness = roles.group_a[0];
    let (completed, mut report) = (
        world.get_synced_state(witness).tip,
        world.get_synced_state(witness).report.clone(),
    );
    report.batch_digests.pop();
    let mut confirmed_points = Vec::new();
    for (view, primary) in [1, 2].map(|distance| {
        (
            View(roles.view.0 + distance),
            roles.group_a[distance as usize - 1],
        )
    }) {
        world.wait_until("the view begins", |world| {
            world.get_synced_state(primary).get_view() == view
        })?;
        for &liar in &roles.liars {
            let view_change = world.sign_as(
                liar,
                ViewChange {
                    view,
                    report: report.clone(),
                },
            );
            world.inject_message(
                liar,
                primary,
                PeerMessage::ViewChange(Box::new(view_change)),
            );
        }
        let get_confirmed = |world: &World| {
            world
                .get_synced_state(witness)
                .confirmed
                .filter(|status| status.view == view)
        };
        world.wait_until("the start history is confirmed", |world| {
            get_confirmed(world).is_some()
        })?;
        // The only vote before activation is for the batch after the whole start history, never for a prefix.
        let confirmed = get_confirmed(world).unwrap().point;
        assert_eq!(confirmed.sequence, completed.sequence.next());
        confirmed_points.push(confirmed);
    }
    Ok(confirmed_points[0])
}

#[test]
fn fast_completion_survives_uncertified_views_and_a_shortened_report() {
    run_without_acknowledgements(|world| -> CheckResult {
        let roles = assign_roles(world);
        confirm_two_views(world, &roles).map(|_| ())
    });
}

#[test]
fn earlier_confirmed_history_stays_available() {
    run_without_acknowledgements(|world| {
        let roles = assign_roles(world);
        let first_confirmed = confirm_two_views(world, &roles)?;
        let (liar, witness) = (roles.liars[0], roles.group_a[0]);
        world.set_interceptor(|packet| {
            if packet.payload.get_kind() == MessageKind::History {
                Verdict::Hold
            } else {
                Verdict::Drop
            }
        });
        let final_sequence = get_running_status(world, witness).final_sequence;
        world.inject_message(
            liar,
            witness,
            PeerMessage::Fetch {
                final_sequence,
                target: Some(first_confirmed),
                prefers_log: false,
            },
        );
        world.run_for(to_duration(5))?;
        let is_served = |message| matches!(message, PeerMessage::History(history) if history.batches.iter().any(|batch| batch.get_point() == first_confirmed));
        assert!(
            world
                .take_held_packets()
                .into_iter()
                .filter_map(get_peer_message)
                .any(is_served)
        );
        Ok(())
    });
}

/// The next primary and `f - 1` backups vote for `a` alone in a view whose start history holds `a b`, and the primary
/// orders a batch after `a` there. No correct replica may join them.
#[test]
fn new_view_cannot_be_certified_for_a_prefix_of_its_start_history() {
    run_without_acknowledgements(|world| {
        let (primary, view) = (get_backup(world, 1), world.get_view().next());
        let mut liars = list_last_backups(world);
        liars[0] = primary;
        liars.iter().for_each(|liar| world.mark_faulty(*liar));
        let correct_nodes =
            Vec::from_iter((0..world.get_node_count()).filter(|node| !liars.contains(node)));
        world.set_interceptor(|packet| match &packet.payload {
            Payload::Peer(PeerMessage::Vote(_)) => Verdict::Hold,

            _ => Verdict::Deliver,
        });
        complete_requests(world, 1)?;
        let prefix = world.get_synced_state(primary).tip;
        let prefix_vote = take_votes(world)
            .into_iter()
            .find(|vote| vote.body.0.point == prefix)
            .unwrap()
            .body;
        complete_requests(world, 1)?;
        let completed = world.get_synced_state(primary).tip;
        world.wait_until("the view begins", |world| {
            world.get_synced_state(primary).get_view() == view
        })?;
        let vote = Vote(Statement {
            view,
            ..prefix_vote.0
        });
        let timestamp = world.get_wall_time();
        let content = BatchContent {
            parent: prefix,
            timestamp,
            kind: BatchKind::PROPOSED,
            envelopes: Vec::new(),
        };
        let batch = Arc::new(Batch::from(content));
        let header = world.sign_as(
            primary,
            ProposalHeader {
                view,
                parent: prefix,
                batch_digest: batch.get_digest(),
            },
        );
        // The messages arrive before, during and after the confirmation of the start history.
        for _ in 0..20 {
            for &node in &correct_nodes {
                for &liar in &liars {
                    world.inject_message(liar, node, PeerMessage::Vote(world.sign_as(liar, vote)));
                }
                let batch = Arc::clone(&batch);
                world.inject_message(
                    primary,
                    node,
                    PeerMessage::Proposal(Proposal {
                        header,
                        batch,
                        macs: Vec::new(),
                        traces: Vec::new(),
                        local: Default::default(),
                    }),
                );
            }
            world.run_for(to_duration(1))?;
        }
        let votes = take_votes(world)
            .into_iter()
            .filter(|vote| correct_nodes.contains(&vote.signer.to_index()));
        let points = BTreeSet::from_iter(
            votes
                .filter(|vote| vote.body.0.view == view)
                .map(|vote| vote.body.0.point),
        );
        let confirmed = world
            .get_synced_state(correct_nodes[0])
            .confirmed
            .unwrap()
            .point;
        assert_eq!(
            (Vec::from_iter(points), confirmed.sequence),
            (vec![confirmed], completed.sequence.next())
        );
        assert!(
            correct_nodes
                .iter()
                .all(|node| world.get_synced_state(*node).get_certified().view < view)
        );
        Ok(())
    });
}

#[test]
fn late_certificate_of_a_prefix_does_not_erase_a_fast_completion() {
    run_without_acknowledgements(|world| {
        world.set_interceptor(|packet| {
            if is_vote(packet) {
                Verdict::Hold
            } else {
                Verdict::Deliver
            }
        });
        complete_requests(world, 1)?;
        let first_votes = world.take_held_packets();
        complete_requests(world, 1)?;
        let completed = world.get_synced_state(0).tip;

        for packet in first_votes {
            world.inject_packet(packet);
        }
        world.run_for(to_duration(5))?;
        for node in 0..world.get_node_count() {
            let state = world.get_synced_state(node);
            assert_eq!(
                state.get_certified().point.sequence.next(),
                completed.sequence
            );
            assert_eq!(state.tip, completed);
        }
        crash_all_nodes(world)
    });
}
