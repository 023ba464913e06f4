//! The quotas of firms and of their clients.

use kestrel_engine::RESERVED_SESSION_COUNT;
use kestrel_protocol::admin::AdminOperation::*;
use kestrel_protocol::admin::{AdminError, AdminResult, QuorumChange, REFUSAL_DELAY_US};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::ids::{ClientId, ReplicaId, RequestNumber, SessionId};
use kestrel_protocol::quota::ReachedLimit::{ClientQuota, FirmQuota};
use kestrel_protocol::quota::{Quotas, ReachedLimit, Resource, UNLIMITED};
use kestrel_protocol::request::Action::{Close, Execute};
use kestrel_protocol::request::{Outcome, Request, SessionError};

use crate::fixture::*;

/// A client of firm 1. [`CLIENT`] belongs to firm 0.
const RIVAL: ClientId = ClientId(1);
const SIBLING: ClientId = ClientId(1_000_001);

fn create_fixture(resource: Resource, value: u64) -> Fixture {
    let mut quotas = Quotas::UNLIMITED;
    quotas[resource] = value;
    Fixture::create(
        create_cluster_with_quotas(Limits::default(), Some(quotas)),
        BatchKind::PROPOSED,
    )
}

fn register_client(fixture: &mut Fixture, client: ClientId) -> AdminResult {
    administer_as_firm(
        fixture,
        0,
        RegisterClient {
            client,
            key: create_key(21),
        },
    )
}

/// Returns the quota that refuses the session, if any.
fn open_session(
    fixture: &mut Fixture,
    client: ClientId,
    session: u32,
    epoch: u32,
) -> Option<ReachedLimit> {
    match fixture.execute_requests(client, &[create_open_request(session, epoch, 7)])[0] {
        Outcome::Opened { .. } => None,
        Outcome::Refused(SessionError::OverQuota(limit)) => Some(limit),
        outcome => panic!("unexpected outcome {outcome:?}"),
    }
}

/// Sends `operation` in session 0 with the numbers from `first_number`, until one is deferred. Returns that number.
fn fill_session(fixture: &mut Fixture, first_number: u64, operation: &[u8]) -> u64 {
    let is_deferred = |number: &u64| {
        fixture.execute_requests(CLIENT, &[create_request(*number, Execute(operation))])
            == [Outcome::RetryLater]
    };
    (first_number..1000).find(is_deferred).unwrap()
}

#[test]
fn sessions_are_bounded_per_firm_and_closing_one_frees_it() {
    let mut fixture = create_fixture(Resource::Sessions, 3);
    register_client(&mut fixture, SIBLING);
    let reached = Some(FirmQuota(Resource::Sessions, 3));
    assert_eq!(open_session(&mut fixture, SIBLING, 0, 1), None);
    assert_eq!(open_session(&mut fixture, SIBLING, 1, 1), reached);
    assert_eq!(open_session(&mut fixture, CLIENT, 1, 1), reached);
    assert_eq!(open_session(&mut fixture, RIVAL, 1, 1), None);
    assert_eq!(open_session(&mut fixture, SIBLING, 0, 2), None);

    fixture.assert_outcome(create_request(0, Close), Outcome::Closed);
    assert_eq!(open_session(&mut fixture, SIBLING, 1, 1), None);
    let firm_client = get_firm_client(0);
    assert_eq!(
        open_session(&mut fixture, firm_client, RESERVED_SESSION_COUNT, 1),
        reached
    );
    assert_eq!(
        open_session(&mut fixture, firm_client, RESERVED_SESSION_COUNT - 1, 1),
        None
    );
}

#[test]
fn clients_are_bounded_per_firm_and_revoking_one_frees_it() {
    let mut fixture = create_fixture(Resource::Clients, 1);
    let expected = AdminResult::Refused(AdminError::OverQuota(FirmQuota(Resource::Clients, 1)));
    assert_eq!(register_client(&mut fixture, SIBLING), expected);
    administer_as_firm(&mut fixture, 0, RevokeClient { client: CLIENT });
    assert_eq!(
        register_client(&mut fixture, SIBLING),
        AdminResult::Registered
    );
}

#[test]
fn full_result_quota_refuses_by_name_within_a_reserve_and_spares_cancellations_the_firm_and_rivals()
{
    // Each cached result of a three-byte operation takes 12 bytes.
    for (resource, value) in [
        (Resource::CachedResults, 20),
        (Resource::CachedResultBytes, 238),
    ] {
        let mut fixture = create_fixture(resource, value);
        assert_eq!(fill_session(&mut fixture, 1, b"new"), 21);
        fixture.timestamp += REFUSAL_DELAY_US;
        for _ in 0..2 {
            fixture.assert_outcome(
                create_request(21, Execute(b"new")),
                Outcome::OverLimit(FirmQuota(resource, value)),
            );
        }
        assert_eq!(fill_session(&mut fixture, 22, CANCELLATION), 26);
        assert_eq!(fixture.get_calls().len(), 24);

        // The reserve is full too.
        let cancellation = Request {
            session: SessionId(1).into(),
            ..create_request(1, Execute(CANCELLATION))
        };
        open_session(&mut fixture, CLIENT, 1, 1);
        fixture.assert_outcome(cancellation, create_executed(24, CANCELLATION));
        assert_eq!(
            register_client(&mut fixture, SIBLING),
            AdminResult::Registered
        );
        open_session(&mut fixture, RIVAL, 0, 1);
        assert_eq!(
            fixture.execute_requests(RIVAL, &[create_request(1, Execute(b"b"))]),
            [create_executed(25, b"b")]
        );

        let request = Request {
            acknowledged_through: RequestNumber(25),
            ..create_request(26, Execute(b"c"))
        };
        fixture.assert_outcome(request, create_executed(26, b"c"));
        assert!(
            fill_session(&mut fixture, 27, b"new") > 27,
            "the next full cache defers before it refuses"
        );
    }
}

#[test]
fn firm_divides_its_quota_and_cannot_exceed_it_or_set_a_rivals() {
    let mut fixture = create_fixture(Resource::Sessions, 4);
    let resource = Resource::Sessions;
    let set_quota = |client, resource, value| SetClientQuota {
        client,
        resource,
        value,
    };
    for (operation, expected) in [
        (
            set_quota(CLIENT, resource, 5),
            AdminError::AboveFirmQuota { firm_quota: 4 },
        ),
        (set_quota(RIVAL, resource, 1), AdminError::NotOwnClient),
        (GetQuotas(Some(RIVAL)), AdminError::NotOwnClient),
        (
            set_quota(CLIENT, Resource::Clients, 1),
            AdminError::NotClientQuota(Resource::Clients),
        ),
    ] {
        assert_eq!(
            administer_as_firm(&mut fixture, 0, operation),
            AdminResult::Refused(expected)
        );
    }

    administer_as_firm(&mut fixture, 0, set_quota(CLIENT, resource, 1));
    assert_eq!(
        open_session(&mut fixture, CLIENT, 1, 1),
        Some(ClientQuota(resource, 1))
    );
    administer_as_firm(&mut fixture, 0, set_quota(CLIENT, resource, UNLIMITED));
    let refusals = [1, 2, 3].map(|session| open_session(&mut fixture, CLIENT, session, 1));
    assert_eq!(refusals, [None, None, Some(FirmQuota(resource, 4))]);
}

#[test]
fn only_a_quorum_changes_a_firms_quota_and_state_above_it_is_kept() {
    let mut fixture = Fixture::create_with_initial_rules(Limits::default());
    for session in 1..10 {
        assert_eq!(open_session(&mut fixture, CLIENT, session, 1), None);
    }
    fixture.kind = BatchKind::PROPOSED;
    let change = QuorumChange::SetQuota {
        firm: ReplicaId(0),
        resource: Resource::Sessions,
        value: 2,
    };
    let approval = ApproveChange {
        round: 0,
        change,
        evidence: None,
    };
    for _ in 0..3 {
        assert_eq!(
            administer_as_firm(&mut fixture, 1, approval),
            create_pending(0, &[1])
        );
    }
    assert_eq!(open_session(&mut fixture, CLIENT, 10, 1), None);

    assert_eq!(
        approve_as_quorum(&mut fixture, change, None),
        AdminResult::Applied
    );
    assert_eq!(
        administer_as_firm(&mut fixture, 0, approval),
        AdminResult::Refused(AdminError::AlreadyInEffect)
    );
    assert_eq!(
        open_session(&mut fixture, CLIENT, 11, 1),
        Some(FirmQuota(Resource::Sessions, 2))
    );
    assert_eq!(open_session(&mut fixture, CLIENT, 10, 2), None);
    fixture.assert_outcome(create_request(1, Execute(b"a")), create_executed(0, b"a"));
    for session in 0..5 {
        assert_eq!(open_session(&mut fixture, RIVAL, session, 1), None);
    }
}

#[test]
fn changes_of_log_quotas_are_published_in_the_profiles() {
    const MIB: u64 = 1 << 20;
    let resource = Resource::LogBytesPerSecond;
    let mut fixture = Fixture::new(Limits::default());
    let list_changes = |fixture: &Fixture| {
        let profiles = fixture.execution.changed_clients.iter();
        Vec::from_iter(profiles.map(|profile| {
            (
                profile.id,
                profile.log_bytes_per_second,
                profile.firm_log_bytes_per_second,
            )
        }))
    };
    let create_change = |value| QuorumChange::SetQuota {
        firm: ReplicaId(0),
        resource,
        value,
    };

    administer_as_firm(
        &mut fixture,
        0,
        SetClientQuota {
            client: CLIENT,
            resource,
            value: 2 * MIB,
        },
    );
    assert_eq!(list_changes(&fixture), [(CLIENT, Some(2 * MIB), None)]);
    for (value, client_value) in [(3 * MIB, 2 * MIB), (MIB, MIB)] {
        approve_as_quorum(&mut fixture, create_change(value), None);
        let expected = [
            (get_firm_client(0), Some(value), Some(value)),
            (CLIENT, Some(client_value), Some(value)),
        ];
        assert_eq!(list_changes(&fixture), expected);
    }

    let result = approve_as_quorum(&mut fixture, create_change(100), None);
    assert!(
        matches!(result, AdminResult::Refused(AdminError::InvalidQuota(_))),
        "{result:?}"
    );
}
