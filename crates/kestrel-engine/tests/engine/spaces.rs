//! The session spaces of the client library.

use kestrel_engine::{Engine, LEASE_SESSIONS_PER_FIRM_MAX};
use kestrel_protocol::admin::{AdminOperation, AdminResult};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::ids::{Epoch, RulesVersion, SessionId};
use kestrel_protocol::quota::ReachedLimit;
use kestrel_protocol::request::Action::{Execute, Open};
use kestrel_protocol::request::{Action, Outcome, Request, SessionError};
use kestrel_protocol::session_key::SessionSpace::{self, Continuation, Lease, Read};
use kestrel_protocol::state_machine::Mode;

use crate::fixture::*;

const MALFORMED: Outcome<'_> = Outcome::Refused(SessionError::Malformed);

fn create_in_space(space: SessionSpace, number: u64, action: Action<'_>) -> Request<'_> {
    Request {
        session: space.to_key(SessionId(0)),
        ..create_request(number, action)
    }
}

#[test]
fn lease_session_is_independent_of_the_session_with_its_id_and_of_the_session_limit() {
    let limits = Limits {
        sessions_per_client_max: 1,
        ..Limits::default()
    };
    let mut fixture = Fixture::new(limits);
    let renewal = create_in_space(Lease, 1, Execute(CANCELLATION));
    fixture.execute_requests(
        CLIENT,
        &[create_in_space(Lease, 0, Open { nonce: 1 }), renewal],
    );
    let snapshot = create_snapshot(&fixture.engine);
    fixture.engine = Engine::restore(create_cluster(limits), &snapshot, Mode::Speculative).unwrap();

    fixture.assert_outcome(create_request(1, Execute(b"a")), create_executed(1, b"a"));
    fixture.execute_requests(CLIENT, &[create_open_request(0, 2, 8)]);
    fixture.assert_outcome(renewal, create_executed(0, CANCELLATION));
    fixture.assert_outcome(create_in_space(Lease, 2, Execute(b"order")), MALFORMED);

    for (last, expected) in [
        (u32::MAX - 1, create_executed(0, CANCELLATION)),
        (u32::MAX, Outcome::Refused(SessionError::Closed)),
    ] {
        let operation = AdminOperation::CloseSessions {
            client: CLIENT,
            first: SessionId(0),
            last: SessionId(last),
        };
        assert_eq!(
            administer_as_firm(&mut fixture, 0, operation),
            AdminResult::SessionsClosed { count: 1 }
        );
        fixture.assert_outcome(renewal, expected);
    }
}

#[test]
fn lease_sessions_of_a_firm_are_limited() {
    let mut fixture = Fixture::new(Limits::default());
    let opens = Vec::from_iter((0..=LEASE_SESSIONS_PER_FIRM_MAX as u32).map(|id| Request {
        session: Lease.to_key(SessionId(id)),
        ..create_open_request(0, 1, 0)
    }));

    let outcomes = fixture.execute_requests(CLIENT, &opens);

    let limit = ReachedLimit::LeaseSessions(LEASE_SESSIONS_PER_FIRM_MAX);
    assert!(matches!(outcomes[opens.len() - 2], Outcome::Opened { .. }));
    assert_eq!(
        outcomes[opens.len() - 1],
        Outcome::Refused(SessionError::OverQuota(limit))
    );
}

#[test]
fn read_space_executes_only_reads_and_stores_nothing() {
    let mut fixture = Fixture::new(Limits::default());
    let session_count = fixture.engine.get_session_count();
    fixture.execute_requests(CLIENT, &[create_in_space(Read, 0, Open { nonce: 1 })]);

    for position in 0..2 {
        fixture.assert_outcome(
            create_in_space(Read, 1, Execute(READ)),
            create_executed(position, READ),
        );
    }
    for action in [
        Execute(b"order"),
        Execute(CANCELLATION),
        Action::Administer(READ),
    ] {
        fixture.assert_outcome(create_in_space(Read, 1, action), MALFORMED);
    }

    assert_eq!(fixture.engine.get_session_count(), session_count);
    administer_as_firm(
        &mut fixture,
        0,
        AdminOperation::RevokeClient { client: CLIENT },
    );
    fixture.assert_outcome(
        create_in_space(Read, 1, Execute(READ)),
        Outcome::Refused(SessionError::Revoked),
    );
}

#[test]
fn continuation_executes_only_until_the_next_request_or_opening_of_its_session() {
    let mut fixture = Fixture::new(Limits::default());
    let create_page = |number| create_in_space(Continuation, number, Execute(CANCELLATION));
    fixture.assert_outcome(create_page(1), create_executed(0, CANCELLATION));
    fixture.assert_outcome(
        create_in_space(Continuation, 1, Execute(b"order")),
        MALFORMED,
    );

    fixture.assert_outcome(create_request(1, Execute(b"a")), create_executed(1, b"a"));
    fixture.assert_outcome(
        create_page(1),
        Outcome::Refused(SessionError::OperationMismatch),
    );
    fixture.assert_outcome(create_page(2), create_executed(2, CANCELLATION));

    fixture.execute_requests(CLIENT, &[create_open_request(0, 2, 8)]);
    fixture.assert_outcome(
        create_page(2),
        Outcome::Refused(SessionError::WrongEpoch { current: Epoch(2) }),
    );
}

#[test]
fn request_of_another_space_ends_its_envelope_under_earlier_rules() {
    let kind = BatchKind::Requests(RulesVersion::V3);
    let mut fixture = Fixture::create(create_cluster(Limits::default()), kind);
    let requests = [
        create_request(1, Execute(b"a")),
        create_in_space(Read, 1, Execute(READ)),
        create_request(2, Execute(b"b")),
    ];

    assert_eq!(
        fixture.execute_requests(CLIENT, &requests),
        [create_executed(0, b"a")]
    );
}
