//! Opening, resumption, windows, acknowledgements, void and expiry.

use std::time::Duration;

use kestrel_protocol::client::{Acknowledgement, Command, RequestOptions, SubmitError, Tuning};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::ids::{Epoch, RequestNumber, Sequence, SessionId, Timestamp};
use kestrel_protocol::request::{Action, Outcome, SessionError};

use crate::harness::{Harness, MILLISECOND, SESSION};

fn resume_session(harness: &mut Harness) -> kestrel_protocol::client::Client {
    let previous = harness.replace_client();
    harness
        .client
        .open_session(SESSION, Acknowledgement::Explicit);
    harness.settle();
    previous
}

#[test]
fn resumption_returns_unacknowledged_results_and_shuts_out_requests_in_flight() {
    let mut harness = Harness::start_with(
        Limits::default(),
        Tuning::default(),
        Acknowledgement::Explicit,
    );
    harness.submit(2);
    harness.settle();
    harness.client.acknowledge(SESSION, RequestNumber(1));
    let unanswered = harness.send_requests(1);
    harness.order(unanswered);
    let delayed = harness.send_requests(1);

    resume_session(&mut harness);
    assert_eq!(harness.list_positions(), [(2, Some(1)), (3, Some(2))]);
    assert_eq!(harness.output.opened, [(SESSION, 4)]);
    harness.order(delayed);
    harness.submit(1);
    harness.settle();
    assert_eq!(harness.list_positions()[2], (4, Some(3)));
}

#[test]
fn displaced_process_learns_which_requests_were_sent() {
    let mut harness = Harness::start();
    harness.client = resume_session(&mut harness);
    let envelopes = harness.send_requests(1);
    harness.submit(1);
    harness.complete(envelopes);
    assert_eq!(harness.output.abandoned, [(1, true), (2, false)]);
    assert_eq!(
        harness.output.failures,
        [SessionError::WrongEpoch { current: Epoch(2) }]
    );
    harness.settle();
    assert!(harness.client.is_idle());

    harness
        .client
        .open_session(SESSION, Acknowledgement::OnDelivery);
    harness.settle();
    harness.submit(1);
    harness.settle();
    harness.assert_executed_once(1);
}

#[test]
fn undelivered_result_cannot_be_acknowledged() {
    let mut harness = Harness::start();
    let envelopes = harness.send_requests(1);
    harness.order(envelopes);
    harness.client.acknowledge(SESSION, RequestNumber(1));
    let envelopes = harness.send_requests(1);
    harness.order(envelopes);
    resume_session(&mut harness);
    harness.assert_executed_once(2);
}

#[test]
fn idle_session_sends_a_standalone_acknowledgement() {
    let mut harness = Harness::start();
    harness.submit(3);
    harness.settle();
    harness.advance(Tuning::default().acknowledgement_delay);
    harness.settle();
    assert_eq!(harness.client.get_next_deadline(), None);
    resume_session(&mut harness);
    assert_eq!(
        (harness.list_positions(), harness.output.opened),
        (vec![], vec![(SESSION, 4)])
    );
}

#[test]
fn session_window_holds_requests_until_results_are_acknowledged() {
    let limits = Limits {
        session_window: 4,
        ..Limits::default()
    };
    let mut harness = Harness::start_with(limits, Tuning::default(), Acknowledgement::Explicit);
    harness.submit(10);
    harness.settle();
    harness.advance(Duration::from_secs(1));
    harness.settle();
    harness.assert_executed_once(4);
    harness.client.acknowledge(SESSION, RequestNumber(3));
    harness.settle();
    harness.assert_executed_once(7);
    assert_eq!(harness.client.get_statistics().transmission_count, 7);
}

#[test]
fn more_sessions_than_the_client_cap_all_complete_without_a_retry() {
    let limits = Limits {
        session_window: 4,
        results_per_client_max: 8,
        ..Limits::default()
    };
    let mut harness = Harness::start_with(limits, Tuning::default(), Acknowledgement::OnDelivery);
    (100..150).for_each(|id| {
        harness
            .client
            .open_session(SessionId(id), Acknowledgement::OnDelivery)
    });
    harness.settle();
    (0..300).for_each(|index| {
        _ = harness.submit_with(SessionId(100 + index % 50), RequestOptions::default())
    });
    harness.settle();
    assert_eq!(
        (
            harness.output.deliveries.len(),
            harness.client.get_statistics().transmission_count
        ),
        (300, 300)
    );
}

#[test]
fn void_withdraws_only_a_request_that_has_not_executed() {
    let mut harness = Harness::start();
    let executed = harness.send_requests(1);
    harness.order(executed);
    let delayed = harness.send_requests(1);
    [1, 2]
        .into_iter()
        .for_each(|number| harness.client.void(SESSION, RequestNumber(number)));
    harness.settle();
    harness.order(delayed);
    harness.submit(1);
    harness.settle();
    assert_eq!(
        harness.list_positions(),
        [(1, Some(0)), (2, None), (3, Some(1))]
    );
}

#[test]
fn void_is_sent_while_the_session_waits_for_the_client_cap() {
    let limits = Limits {
        session_window: 2,
        results_per_client_max: 2,
        ..Limits::default()
    };
    let mut harness = Harness::start_with(limits, Tuning::default(), Acknowledgement::OnDelivery);
    harness
        .client
        .open_session(SessionId(100), Acknowledgement::Explicit);
    harness.settle();
    harness.submit_with(SessionId(100), RequestOptions::default());
    harness.settle();
    // The first request fills the cap and is lost. The second waits for room.
    harness.send_requests(2);
    harness.client.void(SESSION, RequestNumber(1));
    harness.advance(5 * MILLISECOND);
    assert_eq!(harness.take_envelopes().len(), 1);
}

#[test]
fn request_ordered_after_its_expiry_does_not_execute() {
    let mut harness = Harness::start();
    let expiry = Some(Timestamp((harness.now + 2 * MILLISECOND).as_micros() as u64));
    harness.submit_with(
        SESSION,
        RequestOptions {
            expiry,
            ..RequestOptions::default()
        },
    );
    harness.submit(1);
    harness.advance(3 * MILLISECOND);
    harness.settle();
    assert_eq!(harness.list_positions(), [(1, None), (2, Some(0))]);
}

#[test]
fn invalid_commands_and_a_full_backlog_are_refused_locally() {
    let tuning = Tuning {
        backlog_max: 2,
        ..Tuning::default()
    };
    let mut harness = Harness::start_with(Limits::default(), tuning, Acknowledgement::OnDelivery);
    let command = Command {
        operation: &[],
        token: 0,
        options: RequestOptions::default(),
    };
    assert_eq!(
        harness.client.submit(SessionId(9), command),
        Err(SubmitError::SessionNotOpen(SessionId(9)))
    );
    let oversized = Command {
        operation: &[0; 257],
        ..command
    };
    assert_eq!(
        harness.client.submit(SESSION, oversized),
        Err(SubmitError::OperationTooLong(257))
    );
    harness.submit(2);
    assert_eq!(
        harness.client.submit(SESSION, command),
        Err(SubmitError::BacklogFull(2))
    );
    harness.settle();
    assert_eq!(
        harness.client.submit(SESSION, command),
        Ok(RequestNumber(3))
    );
}

#[test]
fn void_of_an_executed_request_returns_the_receipt_of_its_operation() {
    let mut harness = Harness::start();
    let options = RequestOptions {
        needs_receipt: true,
        ..RequestOptions::default()
    };
    harness.submit_with(SESSION, options);
    let unanswered = harness.send_requests(0);
    harness.order(unanswered);
    harness.submit_with(SESSION, options);
    for number in [1, 2] {
        harness.client.void(SESSION, RequestNumber(number));
    }
    harness.settle();

    assert_eq!(harness.list_positions(), [(1, Some(0)), (2, None)]);
    let receipt = harness.output.deliveries[0].receipt.as_ref().unwrap();
    let verified = receipt.verify(&harness.cluster).unwrap();
    assert_eq!(verified.request.action, Action::Execute(b"operation"));
    assert!(matches!(verified.outcome, Outcome::Executed { .. }));
}

#[test]
fn replay_of_any_earlier_envelope_does_not_end_a_live_session() {
    let mut harness = Harness::start();
    let session = SessionId(9);
    let mut envelopes = Vec::new();
    // Each attempt to open fails before it is ordered, and the last one succeeds.
    for _ in 0..3 {
        harness
            .client
            .open_session(session, Acknowledgement::OnDelivery);
        harness.advance(5 * MILLISECOND);
        harness.client.handle_attach_refusal(&mut harness.output);
        envelopes.extend(harness.take_envelopes());
    }
    harness
        .client
        .open_session(session, Acknowledgement::OnDelivery);
    harness.settle();
    harness.output.failures.clear();

    assert!(envelopes.len() >= 3);
    harness.order(envelopes);
    harness.submit_with(session, RequestOptions::default());
    harness.settle();
    assert_eq!(harness.output.failures, []);
    harness.assert_executed_once(1);
}

#[test]
fn session_fails_when_the_cluster_has_lost_a_completed_request_or_open() {
    for loses_open in [false, true] {
        let mut harness = Harness::start();
        let sequence = if loses_open {
            Sequence(0)
        } else {
            harness.get_sequence()
        };
        harness.submit(2);
        harness.settle();
        harness.lose_batches_after(sequence);

        harness.submit(1);
        harness.settle();
        assert_eq!(harness.output.abandoned, [(3, true)]);
        assert!(
            harness.output.failures[0].to_string().contains("has lost"),
            "{:?}",
            harness.output.failures
        );

        harness
            .client
            .open_session(SESSION, Acknowledgement::OnDelivery);
        harness.settle();
        assert_eq!(harness.output.opened.last(), Some(&(SESSION, 1)));
    }
}

#[test]
fn late_answer_to_an_overtaking_request_is_not_taken_for_lost_history() {
    let mut harness = Harness::start();
    let first = harness.send_requests(1);
    let second = harness.send_requests(1);
    let overtaking = harness.order(second);
    harness.complete(first);
    harness.send_replies(0..7, &overtaking);
    harness.settle();
    harness.assert_executed_once(2);
}

#[test]
fn close_waits_for_the_requests_survives_a_lost_reply_and_frees_the_session() {
    let limits = Limits {
        sessions_per_client_max: 1,
        ..Limits::default()
    };
    let mut harness = Harness::start_with(limits, Tuning::default(), Acknowledgement::Explicit);
    harness.submit(2);
    harness.client.close_session(SESSION).unwrap();
    let command = Command {
        operation: &[],
        token: 0,
        options: RequestOptions::default(),
    };
    assert_eq!(
        harness.client.submit(SESSION, command),
        Err(SubmitError::SessionNotOpen(SESSION))
    );
    let requests = harness.send_requests(0);
    harness.complete(requests);
    harness.assert_executed_once(2);

    let unanswered_close = harness.send_requests(0);
    harness.order(unanswered_close);
    assert_eq!(harness.output.failures, []);
    harness.advance(100 * MILLISECOND);
    harness.settle();
    assert_eq!(harness.output.failures, [SessionError::Closed]);
    assert!(harness.client.is_idle());

    harness
        .client
        .open_session(SessionId(6), Acknowledgement::Explicit);
    harness.settle();
    assert_eq!(harness.output.opened.last(), Some(&(SessionId(6), 3)));
}

#[test]
fn sessions_open_while_others_of_the_client_are_closing() {
    let mut harness = Harness::start();
    let mut closing_count = 1;
    for id in 100..300 {
        harness
            .client
            .open_session(SessionId(id), Acknowledgement::OnDelivery);
        for (session, _) in &harness.output.opened[closing_count..] {
            harness.client.close_session(*session).unwrap();
        }
        closing_count = harness.output.opened.len();
        let envelopes = harness.send_requests(0);
        harness.complete(envelopes);
    }
    harness.settle();
    assert_eq!(harness.output.opened.len(), 201);
    assert!(harness.output.failures.len() > 150);
    assert!(
        harness
            .output
            .failures
            .iter()
            .all(|error| *error == SessionError::Closed)
    );
}

#[test]
fn session_does_not_open_in_a_configuration_that_the_client_lacks() {
    let mut harness = Harness::start();
    harness.view = kestrel_protocol::ids::View(1_000_000_000_000);
    harness.replace_client();
    harness
        .client
        .open_session(SESSION, Acknowledgement::OnDelivery);

    for _ in 0..20 {
        harness.advance(10 * MILLISECOND);
        let envelopes = harness.take_envelopes();
        if !envelopes.is_empty() {
            harness.complete(envelopes);
        }
    }

    assert_eq!(harness.output.opened, []);
    assert_eq!(harness.output.failures, []);
    assert!(harness.client.is_configuration_outdated());
}

#[test]
fn new_session_opens_while_a_faster_process_closes_sessions() {
    let mut harness = Harness::start();
    let mut other_client = harness.replace_client();
    let id = SessionId(SESSION.0 + 1);
    harness.client.open_session(id, Acknowledgement::OnDelivery);

    for _ in 0..20 {
        harness.advance(MILLISECOND);
        let delayed = harness.take_envelopes();
        std::mem::swap(&mut harness.client, &mut other_client);
        harness.client.close_session(SESSION).unwrap();
        harness.settle();
        harness
            .client
            .open_session(SESSION, Acknowledgement::OnDelivery);
        harness.settle();
        std::mem::swap(&mut harness.client, &mut other_client);
        if !delayed.is_empty() {
            harness.complete(delayed);
        }
    }

    assert!(
        harness
            .output
            .opened
            .iter()
            .any(|(opened_id, _)| *opened_id == id)
    );
}

#[test]
fn first_burst_fits_one_view_of_a_slow_uplink() {
    /// 8 s at 200 kbit/s.
    const VIEW_BYTES: usize = 200_000;
    // Many small requests, each of which has completed at once, show nothing about the uplink.
    for earlier_count in [0, 500] {
        let mut harness = Harness::start();
        for _ in 0..earlier_count {
            let envelopes = harness.send_requests(1);
            harness.complete(envelopes);
            harness.advance(30 * MILLISECOND);
        }
        harness.output.submissions.clear();

        harness.submit(4000);
        harness.advance(1000 * MILLISECOND);

        let submissions = harness.output.submissions.iter();
        let sent_bytes: usize = submissions
            .map(|(recipients, envelope)| recipients.get_count() * envelope.get_size())
            .sum();
        assert!(sent_bytes <= VIEW_BYTES, "{sent_bytes} bytes");
    }
}

#[test]
fn copies_take_little_of_a_slow_uplink() {
    const BYTES_PER_SECOND: u32 = 25_000;
    let mut harness = Harness::start();
    let mut queue = std::collections::VecDeque::new();
    let (mut idle_time, mut sent_bytes, mut primary_bytes) = (harness.now, 0, 0);
    harness.submit(4000);

    while harness.client.get_backlog() > 0 {
        harness.advance(10 * MILLISECOND);
        for (recipients, envelope) in std::mem::take(&mut harness.output.submissions) {
            let byte_count = recipients.get_count() * envelope.get_size();
            idle_time = idle_time.max(harness.now)
                + 1000 * MILLISECOND * byte_count as u32 / BYTES_PER_SECOND;
            sent_bytes += byte_count;
            if recipients.contains(kestrel_protocol::ids::ReplicaId(1)) {
                primary_bytes += envelope.get_size();
                queue.push_back((idle_time, envelope));
            }
        }
        while let Some((_, envelope)) = queue.pop_front_if(|(time, _)| *time <= harness.now) {
            harness.complete(vec![envelope]);
        }
    }

    assert!(
        sent_bytes < 2 * primary_bytes,
        "{sent_bytes} bytes for {primary_bytes}"
    );
}

/// The backups forward what they get, so a small envelope overtakes the queue of the primary's connection.
#[test]
#[should_panic(expected = "known issue: a slow uplink carries the same requests repeatedly")]
fn known_issue_probes_that_overtake_a_slow_uplink_start_a_retry_storm() {
    const BYTES_PER_SECOND: u32 = 25_000;
    let mut harness = Harness::start();
    let mut queue = std::collections::VecDeque::new();
    let (mut idle_time, mut primary_bytes) = (harness.now, 0);
    harness.submit(4000);

    for _ in 0..3000 {
        harness.advance(10 * MILLISECOND);
        for (recipients, envelope) in std::mem::take(&mut harness.output.submissions) {
            if recipients.contains(kestrel_protocol::ids::ReplicaId(1)) {
                idle_time = idle_time.max(harness.now)
                    + 1000 * MILLISECOND * envelope.get_size() as u32 / BYTES_PER_SECOND;
                primary_bytes += envelope.get_size();
                queue.push_back((idle_time, envelope.clone()));
            }
            if recipients.get_count() > 1 {
                harness.complete(vec![envelope]);
            }
        }
        while let Some((_, envelope)) = queue.pop_front_if(|(time, _)| *time <= harness.now) {
            harness.complete(vec![envelope]);
        }
    }

    assert!(
        primary_bytes < 300_000,
        "known issue: a slow uplink carries the same requests repeatedly: {primary_bytes} bytes for 4,000"
    );
}
