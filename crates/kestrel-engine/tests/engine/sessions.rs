//! The session rules, the limits and the checkpoint schedule, case by case.

use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::envelope::ENVELOPE_BYTES_MAX;
use kestrel_protocol::ids::{ClientId, Epoch, RequestNumber, SessionId, Timestamp};
use kestrel_protocol::message::client::FROM_REPLICA_BYTES_MAX;
use kestrel_protocol::message::consensus::compute_results_digest;
use kestrel_protocol::request::Action::{Acknowledge, Execute, Void};
use kestrel_protocol::request::{
    OPERATION_BYTES_MAX, Outcome, RESULT_BYTES_MAX, Request, SessionError,
};

use crate::fixture::*;

/// What a `Void` gets for the operation `a` at position 0.
const UNBOUND_FIRST_RESULT: Outcome<'_> = Outcome::Unbound(&[0, 0, 1, b'a']);

fn add_acknowledgement(request: Request<'_>, through: u64) -> Request<'_> {
    Request {
        acknowledged_through: RequestNumber(through),
        ..request
    }
}

fn create_opened(acknowledged_through: u64, next_number: u64) -> Outcome<'static> {
    Outcome::Opened {
        acknowledged_through: RequestNumber(acknowledged_through),
        next_number: RequestNumber(next_number),
    }
}

#[test]
fn a_retry_returns_the_original_outcome_until_it_is_acknowledged() {
    let mut fixture = Fixture::new(Limits::default());
    fixture.assert_outcome(
        create_request(2, Execute(b"b")),
        Outcome::OutOfOrder {
            next_number: RequestNumber(1),
        },
    );
    fixture.assert_outcome(create_request(1, Execute(b"a")), create_executed(0, b"a"));
    fixture.assert_outcome(create_request(2, Execute(b"b")), create_executed(1, b"b"));
    fixture.assert_outcome(create_request(1, Execute(b"a")), create_executed(0, b"a"));
    fixture.assert_outcome(create_request(1, Void), UNBOUND_FIRST_RESULT);
    fixture.assert_outcome(
        create_request(1, Execute(b"x")),
        Outcome::Refused(SessionError::OperationMismatch),
    );
    fixture.assert_outcome(
        add_acknowledgement(create_request(0, Acknowledge), 1),
        Outcome::Acknowledged,
    );
    fixture.assert_outcome(
        create_request(1, Execute(b"a")),
        Outcome::Refused(SessionError::AlreadyAcknowledged),
    );
    fixture.assert_outcome(create_request(2, Execute(b"b")), create_executed(1, b"b"));
    assert_eq!(fixture.get_calls().len(), 2);
}

#[test]
fn voided_and_expired_requests_consume_their_number_and_no_position() {
    let mut fixture = Fixture::new(Limits::default());
    let add_expiry = |request, expiry| Request {
        expiry: Some(Timestamp(expiry)),
        ..request
    };
    fixture.assert_outcome(create_request(1, Void), Outcome::Voided);
    fixture.assert_outcome(create_request(1, Execute(b"a")), Outcome::Voided);
    fixture.assert_outcome(
        add_expiry(create_request(2, Execute(b"b")), 999),
        Outcome::Expired,
    );
    fixture.assert_outcome(
        add_expiry(create_request(2, Execute(b"b")), 999),
        Outcome::Expired,
    );
    fixture.assert_outcome(
        add_expiry(create_request(3, Execute(b"c")), 1000),
        create_executed(0, b"c"),
    );
    fixture.timestamp = 2000;
    fixture.assert_outcome(
        add_expiry(create_request(3, Execute(b"c")), 1000),
        create_executed(0, b"c"),
    );
}

#[test]
fn acknowledging_an_unexecuted_number_releases_nothing() {
    let mut fixture = Fixture::new(Limits::default());
    fixture.assert_outcome(create_request(1, Execute(b"a")), create_executed(0, b"a"));
    fixture.assert_outcome(
        add_acknowledgement(create_request(2, Execute(b"b")), 2),
        create_executed(1, b"b"),
    );
    fixture.assert_outcome(
        add_acknowledgement(create_request(1, Void), u64::MAX),
        UNBOUND_FIRST_RESULT,
    );
}

#[test]
fn reopening_shuts_out_the_previous_epoch_and_keeps_its_outcomes() {
    let mut fixture = Fixture::new(Limits::default());
    let wrong_epoch = Outcome::Refused(SessionError::WrongEpoch { current: Epoch(2) });
    fixture.assert_outcome(create_request(1, Execute(b"a")), create_executed(0, b"a"));
    fixture.assert_outcome(create_open_request(0, 2, 8), create_opened(0, 2));
    fixture.assert_outcome(create_open_request(0, 2, 8), create_opened(0, 2));
    for request in [
        create_open_request(0, 2, 9),
        create_open_request(0, 1, 7),
        create_open_request(0, 4, 8),
    ] {
        fixture.assert_outcome(request, wrong_epoch);
    }
    fixture.assert_outcome(
        add_acknowledgement(create_request(2, Execute(b"b")), 1),
        wrong_epoch,
    );
    fixture.assert_outcome(
        Request {
            epoch: Epoch(2),
            ..create_request(1, Void)
        },
        UNBOUND_FIRST_RESULT,
    );
}

#[test]
fn invalid_requests_get_named_errors() {
    let mut fixture = Fixture::new(Limits {
        sessions_per_client_max: 1,
        ..Limits::default()
    });
    let never_opened = Outcome::Refused(SessionError::WrongEpoch { current: Epoch(0) });
    fixture.assert_outcome(
        Request {
            session: SessionId(1).into(),
            epoch: Epoch(0),
            ..create_request(1, Void)
        },
        never_opened,
    );
    fixture.assert_outcome(create_open_request(1, 0, 0), never_opened);
    fixture.assert_outcome(
        create_open_request(1, 1, 0),
        Outcome::Refused(SessionError::TooManySessions),
    );
    let too_long = [0; OPERATION_BYTES_MAX + 1];
    fixture.assert_outcome(
        create_request(1, Execute(&too_long)),
        Outcome::Refused(SessionError::Malformed),
    );
    let outcomes = fixture.execute_requests(ClientId(99), &[create_open_request(0, 1, 0)]);
    assert_eq!(outcomes, [Outcome::Refused(SessionError::UnknownClient)]);
}

#[test]
fn caps_defer_requests_and_acknowledgements_apply_first() {
    let mut fixture = Fixture::new(Limits {
        session_window: 2,
        results_per_client_max: 3,
        ..Limits::default()
    });
    let create_second = |number| Request {
        session: SessionId(1).into(),
        ..create_request(number, Void)
    };
    let requests = [
        create_request(1, Void),
        create_request(2, Void),
        create_open_request(1, 1, 0),
        create_second(1),
    ];
    fixture.execute_requests(CLIENT, &requests[..3]);
    fixture.assert_outcome(create_request(3, Void), Outcome::RetryLater);
    fixture.assert_outcome(requests[3], Outcome::Voided);
    fixture.assert_outcome(create_second(2), Outcome::RetryLater);
    fixture.assert_outcome(
        add_acknowledgement(create_request(3, Void), 2),
        Outcome::Voided,
    );
    fixture.assert_outcome(create_second(2), Outcome::Voided);
}

#[test]
fn large_unacknowledged_results_are_capped_in_bytes() {
    let mut fixture = Fixture::new(Limits {
        results_per_client_max: 4096,
        ..Limits::default()
    });
    let requests: Vec<_> = (1..=1000)
        .map(|number| create_request(number, Execute(&[LARGE_RESULT_TAG])))
        .collect();
    assert!(
        fixture
            .execute_requests(CLIENT, &requests)
            .contains(&Outcome::RetryLater)
    );
    assert!((300..=320).contains(&fixture.get_calls().len()));
}

#[test]
fn tiny_retries_of_a_large_result_cannot_exceed_the_frame_limit_or_starve_others() {
    let batch_bytes_max = 1 << 20;
    let mut fixture = Fixture::new(Limits {
        batch_bytes_max,
        ..Limits::default()
    });
    fixture.execute_requests(CLIENT, &[create_request(1, Execute(&[LARGE_RESULT_TAG]))]);
    let request = create_request(1, Void);
    for request_count in [
        1,
        4,
        ENVELOPE_BYTES_MAX / codec::encode(&request).len() - 20,
    ] {
        let envelope = create_envelope(CLIENT, &vec![request; request_count]);
        let mut envelopes = vec![envelope.clone(); batch_bytes_max / envelope.get_size()];
        envelopes.push(create_envelope(CLIENT, &[request]));
        let body = &fixture.execute_envelopes(envelopes).replies[0].body;
        assert!(
            body.0.len() < FROM_REPLICA_BYTES_MAX * 2 / 3,
            "{} bytes",
            body.0.len()
        );
        for (_, outcomes) in body.iter_envelopes() {
            assert!(matches!(
                decode_outcomes(outcomes)[0], Outcome::Unbound(outcome) if outcome.len() > RESULT_BYTES_MAX
            ));
        }
    }
}

#[test]
fn replies_are_grouped_by_client_with_one_entry_per_envelope() {
    let mut fixture = Fixture::new(Limits::default());
    let envelopes = vec![
        create_raw_envelope(ClientId(1), vec![0xff]),
        create_envelope(CLIENT, &[create_request(1, Execute(b"a"))]),
        create_envelope(ClientId(1), &[create_open_request(0, 1, 0)]),
        create_envelope(CLIENT, &[]),
    ];
    let execution = fixture.execute_envelopes(envelopes.clone());
    let entries = execution
        .replies
        .iter()
        .flat_map(|reply| reply.body.iter_envelopes());
    let entries: Vec<_> = entries
        .map(|(digest, outcomes)| (digest, decode_outcomes(outcomes)))
        .collect();
    let expected = [
        (1, vec![create_executed(0, b"a")]),
        (3, vec![]),
        (0, vec![]),
        (2, vec![create_opened(0, 1)]),
    ];
    assert_eq!(
        entries,
        expected.map(|(index, outcomes)| (envelopes[index].get_digest(), outcomes))
    );
    let digests: Vec<_> = execution
        .replies
        .iter()
        .map(|reply| (reply.client, reply.body.compute_digest()))
        .collect();
    assert_eq!(execution.results_digest, compute_results_digest(&digests));
}

#[test]
fn checkpoints_follow_time_with_requests_bytes_and_long_idle_time() {
    let limits = Limits {
        checkpoint_interval_us: 100,
        checkpoint_log_bytes: 5000,
        ..Limits::default()
    };
    let mut fixture = Fixture::new(limits);
    // Each step: the timestamp, the size of the batch's one envelope, and whether a checkpoint is due.
    let steps = [
        (1099, None, false),
        (1100, None, true),
        (5000, None, false),
        (5000, Some(0), true),
        (5001, Some(3000), false),
        (5002, Some(3000), true),
        (17_801, None, false),
        (17_802, None, true),
    ];
    for (timestamp, body_bytes, expected) in steps {
        fixture.timestamp = timestamp;
        let envelopes = body_bytes.map(|length| create_raw_envelope(CLIENT, vec![0xff; length]));
        assert_eq!(
            fixture
                .execute_envelopes(Vec::from_iter(envelopes))
                .is_checkpoint,
            expected,
            "at {timestamp}"
        );
    }
}
