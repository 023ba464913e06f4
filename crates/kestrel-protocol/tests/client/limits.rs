//! A client whose cache of unacknowledged results is full.

use std::time::Duration;

use kestrel_protocol::admin::REFUSAL_DELAY_US;
use kestrel_protocol::client::{Acknowledgement, Command, RequestOptions, Tuning};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::ids::SessionId;
use kestrel_protocol::quota::Quotas;

use crate::harness::{CANCELLATION, Harness, MILLISECOND};

const RESULT_COUNT_MAX: u32 = 8;
const OTHER_SESSION: SessionId = SessionId(100);

/// Returns a harness in which the first session holds all the results that the client may have.
fn fill_cache(acknowledgement: Acknowledgement) -> Harness {
    let limits = Limits {
        session_window: RESULT_COUNT_MAX,
        results_per_client_max: RESULT_COUNT_MAX,
        ..Limits::default()
    };
    let mut harness = Harness::start_with(limits, Tuning::default(), acknowledgement);
    let envelopes = harness.send_requests(RESULT_COUNT_MAX as usize);
    harness.complete(envelopes);
    harness.output.deliveries.clear();
    harness
}

fn run_for(harness: &mut Harness, duration: Duration) {
    let end = harness.now + duration;
    while harness.now < end {
        harness.advance(MILLISECOND);
        harness.settle();
    }
}

#[test]
fn full_cache_refuses_orders_by_name_and_executes_cancellations() {
    for is_process_replaced in [true, false] {
        let mut harness = fill_cache(Acknowledgement::Explicit);
        if is_process_replaced {
            harness.replace_client();
        }
        harness
            .client
            .open_session(OTHER_SESSION, Acknowledgement::OnDelivery);
        harness.settle();

        for operation in [b"order", CANCELLATION].repeat(5) {
            let command = Command {
                operation,
                token: 0,
                options: RequestOptions::default(),
            };
            harness.client.submit(OTHER_SESSION, command).unwrap();
        }
        run_for(&mut harness, Duration::from_secs(1));

        let is_executed = harness
            .list_positions()
            .into_iter()
            .map(|(_, position)| position.is_some());
        assert_eq!(Vec::from_iter(is_executed), [false, true].repeat(5));
        assert_eq!(harness.output.reached_limits.len(), 5);
        assert!(harness.output.reached_limits[0].contains("results_per_client_max (8)"));
    }
}

#[test]
fn cache_that_is_full_because_an_acknowledgement_was_lost_refuses_nothing() {
    let mut harness = fill_cache(Acknowledgement::OnDelivery);
    assert_eq!(
        harness.send_requests(0).len(),
        1,
        "the lost acknowledgement"
    );
    harness
        .client
        .open_session(OTHER_SESSION, Acknowledgement::OnDelivery);
    harness.settle();

    harness.submit_with(OTHER_SESSION, RequestOptions::default());
    run_for(&mut harness, Duration::from_secs(1));
    assert!(harness.client.get_statistics().retry_later_count > 0);
    assert_eq!(harness.list_positions(), [(1, Some(8))]);
}

/// The results count toward the firm's quota, so the firm's other keys and processes may be waiting for them.
#[test]
fn delivered_results_are_released_before_another_process_is_refused() {
    for second_request_ms in [0, 30, 70] {
        let limits = Limits {
            session_window: RESULT_COUNT_MAX,
            results_per_client_max: RESULT_COUNT_MAX,
            ..Limits::default()
        };
        let mut harness =
            Harness::start_with(limits, Tuning::default(), Acknowledgement::OnDelivery);
        harness.submit(2);
        run_for(&mut harness, MILLISECOND * second_request_ms);
        harness.submit(2);
        run_for(&mut harness, Duration::from_micros(REFUSAL_DELAY_US / 2));

        harness.replace_client();
        harness
            .client
            .open_session(OTHER_SESSION, Acknowledgement::Explicit);
        harness.settle();
        for _ in 0..RESULT_COUNT_MAX {
            harness.submit_with(OTHER_SESSION, RequestOptions::default());
        }
        run_for(&mut harness, Duration::from_secs(1));
        assert_eq!(harness.output.deliveries.len(), RESULT_COUNT_MAX as usize);
        assert_eq!(harness.output.reached_limits, [""; 0]);
    }
}

#[test]
fn acknowledgements_of_idle_sessions_share_the_envelopes_of_other_sessions() {
    const SESSION_COUNT: u32 = 50;
    let mut harness = Harness::start();
    let sessions = (100..100 + SESSION_COUNT).map(SessionId);
    for session in sessions.clone() {
        harness
            .client
            .open_session(session, Acknowledgement::OnDelivery);
    }
    harness.settle();

    let initial_count = harness.client.get_statistics().envelope_count;
    for session in sessions {
        harness.submit_with(session, RequestOptions::default());
        run_for(&mut harness, 10 * MILLISECOND);
    }
    let envelope_count = harness.client.get_statistics().envelope_count - initial_count;
    assert_eq!(envelope_count, SESSION_COUNT.into());

    harness.replace_client();
    harness
        .client
        .open_session(SessionId(140), Acknowledgement::Explicit);
    harness.settle();
    assert_eq!(harness.list_positions(), []);
}

#[test]
fn cancellation_is_sent_while_a_full_quota_defers_the_requests_of_another_session() {
    let limits = Limits {
        session_window: RESULT_COUNT_MAX,
        results_per_client_max: RESULT_COUNT_MAX,
        ..Limits::default()
    };
    let quotas = Quotas {
        cached_results: 4,
        ..Quotas::UNLIMITED
    };
    let mut harness = Harness::start_with_quotas(
        limits,
        Some(quotas),
        Tuning::default(),
        Acknowledgement::Explicit,
    );
    harness
        .client
        .open_session(OTHER_SESSION, Acknowledgement::OnDelivery);
    harness.settle();
    harness.submit(RESULT_COUNT_MAX as usize);
    run_for(&mut harness, Duration::from_secs(2));
    harness.output.deliveries.clear();

    let command = Command {
        operation: CANCELLATION,
        token: 0,
        options: RequestOptions::default(),
    };
    harness.client.submit(OTHER_SESSION, command).unwrap();
    run_for(&mut harness, Duration::from_secs(2));
    assert_eq!(harness.list_positions(), [(1, Some(4))]);
}

#[test]
fn session_with_priority_sends_ahead_of_a_backlog_and_in_a_probe() {
    for is_probing in [false, true] {
        let tuning = Tuning {
            in_flight_bytes_max: 1,
            ..Tuning::default()
        };
        let mut harness =
            Harness::start_with(Limits::default(), tuning, Acknowledgement::OnDelivery);
        let busy_sessions = (200..220).map(SessionId);
        for session in busy_sessions.clone().chain([OTHER_SESSION]) {
            harness
                .client
                .open_session(session, Acknowledgement::OnDelivery);
        }
        harness.client.prioritize_session(OTHER_SESSION);
        harness.settle();
        for session in busy_sessions.cycle().take(10_000) {
            harness.submit_with(session, RequestOptions::default());
        }
        let envelopes = harness.send_requests(0);

        harness.submit_with(OTHER_SESSION, RequestOptions::default());
        if !is_probing {
            harness.complete(envelopes.clone());
        }
        harness.advance(Duration::from_secs(1));
        let mut sent_envelopes = harness.take_envelopes().into_iter();
        let next_envelope = sent_envelopes
            .find(|sent| sent.get_digest() != envelopes[0].get_digest())
            .unwrap();
        assert!(
            next_envelope
                .iter_requests()
                .any(|request| request.session == OTHER_SESSION.into()),
            "is_probing={is_probing}"
        );
    }
}
