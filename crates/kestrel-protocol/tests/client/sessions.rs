//! Opening, resumption, windows, acknowledgements, void and expiry.

use std::time::Duration;

use kestrel_protocol::client::{Acknowledgement, Command, RequestOptions, SubmitError, Tuning};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::ids::{Epoch, RequestNumber, SessionId, Timestamp};
use kestrel_protocol::request::SessionError;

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
