//! Coalescing, watched envelopes, and the retry budget.

use std::time::Duration;

use kestrel_protocol::client::{Acknowledgement, ReplicaSet, RequestOptions, Tuning};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::ids::{ReplicaId, SessionId, View};
use kestrel_protocol::message::client::{Overload, ToClient};

use crate::harness::{Harness, MILLISECOND};

fn list_recipients(harness: &Harness) -> Vec<ReplicaSet> {
    harness
        .output
        .submissions
        .iter()
        .map(|(recipients, _)| *recipients)
        .collect()
}

#[test]
fn lone_request_leaves_at_once_and_each_envelope_in_flight_doubles_the_next() {
    let mut harness = Harness::start();
    for _ in 0..31 {
        harness.submit(1);
        harness.advance(Duration::from_nanos(9999));
    }
    assert_eq!(take_request_counts(&mut harness), [1, 2, 4, 8, 16]);
}

fn take_request_counts(harness: &mut Harness) -> Vec<usize> {
    let envelopes = harness.take_envelopes();
    envelopes
        .iter()
        .map(|envelope| envelope.iter_requests().count())
        .collect()
}

#[test]
fn only_the_primarys_notices_of_congestion_enlarge_envelopes() {
    for (replica, expected_counts) in [(1, vec![4]), (2, vec![1; 5])] {
        let mut harness = Harness::start();
        (0..10).for_each(|_| harness.send(replica, ToClient::Congested));
        for _ in 0..5 {
            harness.submit(1);
            harness.advance(MILLISECOND);
        }
        assert_eq!(take_request_counts(&mut harness), expected_counts);
    }
}

#[test]
fn new_view_needs_more_than_f_announcements_and_then_resends_at_once() {
    let mut harness = Harness::start();
    harness.send_requests(3);
    (5..7).for_each(|replica| harness.send(replica, ToClient::View(View(1000))));
    harness.advance(MILLISECOND);
    assert_eq!(list_recipients(&harness), []);

    harness.view = View(2);
    harness.send(0, ToClient::View(View(2)));
    harness.advance(Duration::ZERO);
    assert_eq!(
        list_recipients(&harness),
        [ReplicaSet::from_replica(ReplicaId(2))]
    );
    harness.settle();
    harness.assert_executed_once(3);
}

#[test]
fn retry_after_view_change_returns_the_original_position() {
    let mut harness = Harness::start();
    let envelopes = harness.send_requests(2);
    harness.order(envelopes);
    harness.view = View(2);
    (0..3).for_each(|replica| harness.send(replica, ToClient::View(View(2))));
    harness.submit(1);
    harness.settle();
    harness.assert_executed_once(3);
}

#[test]
fn probe_finds_a_view_that_was_not_announced() {
    let mut harness = Harness::start();
    harness.send_requests(100);
    harness.view = View(4);
    harness.advance(70 * MILLISECOND);
    let (recipients, probe) = harness.output.submissions.pop().unwrap();
    assert_eq!(
        (recipients, probe.iter_requests().count()),
        (ReplicaSet::from_count(7), 1)
    );
    harness.output.submissions.clear();
    harness.complete(vec![probe]);
    harness.settle();
    assert_eq!(harness.client.get_view(), Some(View(4)));
    harness.assert_executed_once(100);
}

#[test]
fn outage_of_five_seconds_costs_under_two_transmissions_per_request() {
    let mut harness = Harness::start();
    let sessions: Vec<_> = (100..600).map(SessionId).collect();
    sessions.iter().for_each(|session| {
        harness
            .client
            .open_session(*session, Acknowledgement::OnDelivery)
    });
    harness.settle();
    for session in sessions.iter().cycle().take(5000) {
        harness.submit_with(*session, RequestOptions::default());
        harness.advance(MILLISECOND);
        harness.output.submissions.clear();
    }
    let recovery_time = harness.now;
    while !harness.client.is_idle() {
        harness.settle();
        assert!(harness.now < recovery_time + Duration::from_secs(1));
    }
    let statistics = harness.client.get_statistics();
    assert_eq!(harness.output.deliveries.len(), 5000);
    assert!(
        statistics.transmission_count < 5200 && statistics.probe_count < 20,
        "{statistics:?}"
    );
}

#[test]
fn backlog_of_an_outage_is_sent_within_an_eighth_of_the_window() {
    let mut harness = Harness::start();
    let sessions = Vec::from_iter((100..120).map(SessionId));
    for session in &sessions {
        harness
            .client
            .open_session(*session, Acknowledgement::OnDelivery);
    }
    harness.settle();
    // The uplink's window must not be the smaller one.
    for session in sessions.iter().cycle().take(60_000) {
        harness.submit_with(*session, RequestOptions::default());
    }
    harness.settle();
    for session in sessions.iter().cycle().take(60_000) {
        harness.submit_with(*session, RequestOptions::default());
    }
    (0..100).for_each(|_| harness.advance(10 * MILLISECOND));
    harness.output.submissions.clear();

    (0..3).for_each(|replica| harness.send(replica, ToClient::View(View(2))));
    harness.advance(Duration::ZERO);
    let envelopes = harness.take_envelopes();
    let byte_count: usize = envelopes.iter().map(|envelope| envelope.get_size()).sum();
    assert!((128 << 10..160 << 10).contains(&byte_count), "{byte_count}");
}

#[test]
fn dropped_envelope_is_resent_to_all_replicas_with_its_successors() {
    let mut harness = Harness::start();
    harness.send_requests(2);
    let ahead_of_turn = harness.send_requests(2);
    harness.complete(ahead_of_turn);
    harness.advance(MILLISECOND);
    assert_eq!(list_recipients(&harness), [ReplicaSet::from_count(7)]);
    harness.settle();
    harness.assert_executed_once(4);
}

#[test]
fn slow_envelope_is_copied_unchanged_to_the_backups() {
    let mut harness = Harness::start();
    let envelopes = harness.send_requests(1);
    harness.advance(12 * MILLISECOND);
    let backups = ReplicaSet::from_count(7).subtract(ReplicaSet::from_replica(ReplicaId(1)));
    assert_eq!(
        harness.output.submissions,
        [(backups, envelopes[0].clone())]
    );
}

#[test]
fn endless_retry_later_from_the_primary_is_backed_off_and_leads_to_a_probe() {
    let mut harness = Harness::start();
    harness.submit(1);
    for _ in 0..70 {
        harness.advance(MILLISECOND);
        for envelope in harness.take_envelopes() {
            harness.send(
                1,
                ToClient::RetryLater {
                    envelope_digest: envelope.get_digest(),
                    cause: Overload::QueueFull,
                },
            );
        }
    }
    let statistics = harness.client.get_statistics();
    assert!(
        statistics.probe_count == 1 && statistics.transmission_count <= 9,
        "{statistics:?}"
    );
}

#[test]
fn requests_that_the_primary_has_refused_are_resent_to_the_backups_too() {
    let mut harness = Harness::start();
    let envelope_digest = harness.send_requests(1)[0].get_digest();
    harness.send(
        1,
        ToClient::RetryLater {
            envelope_digest,
            cause: Overload::QueueFull,
        },
    );
    harness.advance(5 * MILLISECOND);
    assert_eq!(list_recipients(&harness), [ReplicaSet::from_count(7)]);
}

#[test]
fn retry_later_from_a_backup_is_ignored() {
    let mut harness = Harness::start();
    let envelope_digest = harness.send_requests(1)[0].get_digest();
    harness.send(
        3,
        ToClient::RetryLater {
            envelope_digest,
            cause: Overload::QueueFull,
        },
    );
    harness.advance(5 * MILLISECOND);
    assert_eq!(list_recipients(&harness), []);
}

#[test]
fn client_without_a_link_to_the_primary_sends_through_the_backups() {
    let mut harness = Harness::start();
    harness
        .client
        .handle_link_change(harness.now, ReplicaId(1), false);
    assert_eq!(harness.send_requests(1), []);
    harness.advance(70 * MILLISECOND);
    harness.settle();
    harness.submit(1);
    harness.advance(Duration::ZERO);
    assert_eq!(list_recipients(&harness), [ReplicaSet::from_count(7)]);
    harness.settle();
    harness.assert_executed_once(2);
}

#[test]
fn bytes_in_flight_are_bounded() {
    let tuning = Tuning {
        in_flight_bytes_max: 1000,
        ..Tuning::default()
    };
    let mut harness = Harness::start_with(Limits::default(), tuning, Acknowledgement::OnDelivery);
    let envelopes = harness.send_requests(4000);
    assert_eq!(envelopes.len(), 1);
    harness.complete(envelopes);
    harness.settle();
    harness.assert_executed_once(4000);
}

#[test]
fn backlog_drains_over_an_uplink_whose_queue_outlasts_a_view() {
    const BYTES_PER_SECOND: u32 = 5_000;
    const STEPS_PER_VIEW: u32 = 80;
    let mut harness = Harness::start();
    let mut queue = std::collections::VecDeque::new();
    let mut idle_time = harness.now;
    harness.submit(4000);

    for step in 1..=20 * STEPS_PER_VIEW {
        harness.advance(100 * MILLISECOND);
        for envelope in harness.take_envelopes() {
            idle_time = idle_time.max(harness.now)
                + 1000 * MILLISECOND * envelope.get_size() as u32 / BYTES_PER_SECOND;
            queue.push_back((idle_time, harness.view, envelope));
        }
        while let Some((_, view, envelope)) =
            queue.pop_front_if(|(arrival_time, ..)| *arrival_time <= harness.now)
        {
            if view == harness.view {
                harness.complete(vec![envelope]);
            }
        }
        if step % STEPS_PER_VIEW == 0 {
            harness.view.0 += 1;
            (0..7).for_each(|replica| harness.send(replica, ToClient::View(harness.view)));
        }
    }

    assert_eq!(harness.client.get_backlog(), 0);
    harness.assert_executed_once(4000);
}
