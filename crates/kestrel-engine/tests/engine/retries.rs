//! What a request gets whose number has been consumed.

use kestrel_engine::Engine;
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::ids::Timestamp;
use kestrel_protocol::request::Action::{Administer, Execute, Void};
use kestrel_protocol::request::{OPERATION_BYTES_MAX, Outcome, Request, SessionError};
use kestrel_protocol::state_machine::Mode;

use crate::fixture::*;

const MISMATCH: Outcome<'_> = Outcome::Refused(SessionError::OperationMismatch);

/// Returns "buy 1000 ACME" at 50 and at 5, with order ids that give both the same fingerprint under the initial rules.
fn create_colliding_operations() -> [Vec<u8>; 2] {
    [
        "00a4aee9e1b180e797b80141434d45000000000001a0c21ee807000000",
        "00e9f5be9ac699e0d68c0141434d45000000000001d08603e807000000",
    ]
    .map(|digits| hex::decode(digits).unwrap())
}

#[test]
fn operation_with_the_same_fingerprint_is_a_mismatch_except_under_the_initial_rules() {
    let [executed, claimed] = create_colliding_operations();
    for (kind, expected) in [
        (BatchKind::InitialRequests, create_executed(0, &executed)),
        (BatchKind::PROPOSED, MISMATCH),
    ] {
        let mut fixture = Fixture::create(create_cluster(Limits::default()), kind);
        fixture.assert_outcome(
            create_request(1, Execute(&executed)),
            create_executed(0, &executed),
        );
        fixture.assert_outcome(create_request(1, Execute(&claimed)), expected);
    }
}

#[test]
fn retry_must_repeat_every_byte_the_kind_and_the_expiry() {
    let mut fixture = Fixture::new(Limits::default());
    for (number, length) in (1..).zip(1..=OPERATION_BYTES_MAX) {
        let operation = vec![7; length];
        let request = create_request(number, Execute(&operation));
        let expected = create_executed(number - 1, &operation);
        fixture.assert_outcome(request, expected);

        let altered = [&operation[1..], &[8]].concat();
        for action in [
            Execute(&altered),
            Execute(&operation[1..]),
            Administer(&operation),
        ] {
            fixture.assert_outcome(Request { action, ..request }, MISMATCH);
        }
        fixture.assert_outcome(
            Request {
                expiry: Some(Timestamp(1)),
                ..request
            },
            MISMATCH,
        );
        fixture.assert_outcome(request, expected);
    }
}

#[test]
fn outcome_that_is_not_known_to_belong_to_the_request_is_marked_as_unbound() {
    let [executed, claimed] = create_colliding_operations();
    let mut fixture = Fixture::create_with_initial_rules(Limits::default());
    fixture.execute_requests(
        CLIENT,
        &[
            create_request(1, Execute(&executed)),
            create_request(2, Void),
        ],
    );
    fixture.kind = BatchKind::PROPOSED;
    fixture.execute_requests(CLIENT, &[create_request(3, Execute(b"c"))]);
    let snapshot = create_snapshot(&fixture.engine);
    fixture.engine = Engine::restore(
        create_cluster(Limits::default()),
        &snapshot,
        Mode::Speculative,
    )
    .unwrap();

    let old_outcome = codec::encode(&create_executed(0, &executed));
    let new_outcome = codec::encode(&create_executed(1, b"c"));
    for (number, action, expected) in [
        (1, Execute(&executed), Outcome::Unbound(&old_outcome)),
        (1, Execute(&claimed), Outcome::Unbound(&old_outcome)),
        (1, Void, Outcome::Unbound(&old_outcome)),
        (1, Execute(b"other"), MISMATCH),
        (2, Execute(b"other"), Outcome::Voided),
        (2, Void, Outcome::Voided),
        (3, Void, Outcome::Unbound(&new_outcome)),
        (3, Execute(b"c"), create_executed(1, b"c")),
    ] {
        fixture.assert_outcome(create_request(number, action), expected);
    }
}

#[test]
fn replaced_state_is_freed_before_the_snapshot_is_restored_and_answers_retries() {
    let mut fixture = Fixture::new(Limits::default());
    fixture.assert_outcome(create_request(1, Execute(b"a")), create_executed(0, b"a"));
    let snapshot = create_snapshot(&fixture.engine);

    DROPPED_CALL_COUNT.set(0);
    fixture.engine.replace_state(&snapshot).unwrap();
    assert_eq!(DROPPED_CALL_COUNT_AT_RESTORE.get(), 1);
    fixture.assert_outcome(create_request(1, Execute(b"a")), create_executed(0, b"a"));
}
