//! Changes of members and of limits.

use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::cluster::{Limits, Member};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{PublicKey, SecretKey, Signer};
use kestrel_protocol::engine::AdminOperation::{ApproveChange, GetApprovals};
use kestrel_protocol::engine::{
    AdminError, AdminResult, ClientStatus, Engine, LimitChanges, QuorumChange,
};
use kestrel_protocol::ids::{Epoch, ReplicaId, View};
use kestrel_protocol::membership::{SEAT_ADDRESSES_BYTES_MAX, Seat, SeatAddresses};
use kestrel_protocol::request::{OPERATION_BYTES_MAX, Outcome, SessionError};
use kestrel_protocol::state_machine::Mode;

use crate::fixture::*;

fn create_usable_key(seed: u8) -> PublicKey {
    SecretKey::from_seed(&[seed; 32]).get_public_key()
}

fn create_change(firm: u16, replica_key: PublicKey, firm_key: PublicKey) -> QuorumChange {
    let seat = Seat {
        member: Member {
            replica_key,
            firm_key,
        },
        addresses: SeatAddresses::from(&"a".repeat(SEAT_ADDRESSES_BYTES_MAX)).unwrap(),
    };
    QuorumChange::SetMember {
        firm: ReplicaId(firm),
        seat,
    }
}

fn create_replacement() -> QuorumChange {
    create_change(0, create_usable_key(1), create_usable_key(2))
}

fn start_view(fixture: &mut Fixture, view: View) {
    fixture.kind = BatchKind::ViewStart(view);
    fixture.execute_envelopes(Vec::new());
    fixture.kind = BatchKind::PROPOSED;
}

#[test]
fn largest_approval_of_a_member_fits_in_an_operation() {
    let approval = ApproveChange {
        round: u64::MAX,
        change: create_replacement(),
        evidence: None,
    };
    assert!(codec::encode(&approval).len() <= OPERATION_BYTES_MAX);
}

#[test]
fn replaced_firm_loses_its_approvals_and_sessions_and_waits_for_the_new_configuration() {
    let mut fixture = Fixture::new(Limits::default());
    administer_as_firm(&mut fixture, 0, APPROVAL);
    assert_eq!(
        approve_as_quorum(&mut fixture, create_replacement(), None),
        AdminResult::Applied
    );
    let state = fixture.execution.changed_configuration.clone().unwrap();
    assert_eq!((state.membership.number, state.started_number), (1, 0));
    assert_eq!(
        fixture.execution.changed_clients[0].key,
        create_usable_key(2)
    );
    let approvals = administer_as_firm(&mut fixture, 1, GetApprovals { operation: b"halt" });
    assert_eq!(approvals, create_pending(0, &[]));

    start_view(&mut fixture, View(5));
    let open = [create_open_request(0, 1, 7)];
    let outcomes = fixture.execute_requests(get_firm_client(0), &open);
    assert_eq!(outcomes, [Outcome::Refused(SessionError::Suspended)]);

    start_view(&mut fixture, View::from_configuration(1).next());
    assert!(fixture.execution.is_checkpoint);
    assert_eq!(
        fixture.execution.changed_clients[0].status,
        ClientStatus::Active
    );
    let outcomes = fixture.execute_requests(get_firm_client(0), &open);
    assert_eq!(
        outcomes,
        [Outcome::Refused(SessionError::WrongEpoch {
            current: Epoch(1)
        })]
    );
}

#[test]
fn second_change_is_refused_until_the_first_has_started() {
    let mut fixture = Fixture::new(Limits::default());
    let second = create_change(1, create_usable_key(3), create_usable_key(4));
    approve_as_quorum(&mut fixture, create_replacement(), None);
    let result = approve_as_quorum(&mut fixture, second, None);
    assert_eq!(
        result,
        AdminResult::Refused(AdminError::ConfigurationPending(1))
    );

    start_view(&mut fixture, View::from_configuration(1));
    assert_eq!(
        approve_as_quorum(&mut fixture, second, None),
        AdminResult::Applied
    );
    assert_eq!(fixture.engine.get_configuration().number, 2);
}

#[test]
fn member_with_an_unknown_id_a_weak_key_or_another_firms_key_is_refused() {
    let mut fixture = Fixture::new(Limits::default());
    let key = create_usable_key(1);
    for (change, error) in [
        (create_change(4, key, key), AdminError::UnknownFirm),
        (create_change(0, create_key(0), key), AdminError::WeakKey),
        (
            create_change(0, create_key(2), key),
            AdminError::KeyInUse(ReplicaId(2)),
        ),
        (
            create_change(0, key, create_key(13)),
            AdminError::KeyInUse(ReplicaId(3)),
        ),
    ] {
        assert_eq!(
            approve_as_quorum(&mut fixture, change, None),
            AdminResult::Refused(error)
        );
    }
}

#[test]
fn change_of_a_member_is_rolled_back_and_restored_exactly() {
    let mut fixture = Fixture::new(Limits::default());
    administer_as_firm(&mut fixture, 0, APPROVAL);
    let sequence = fixture.engine.get_point().sequence;
    let expected = create_snapshot(&fixture.engine);

    approve_as_quorum(&mut fixture, create_replacement(), None);
    let pending = create_snapshot(&fixture.engine);
    let cluster = create_cluster(Limits::default());
    let restored = Engine::restore(cluster, &pending, Mode::Final).unwrap();
    assert_eq!(create_snapshot(&restored), pending);
    assert_eq!(
        restored.get_client_key(get_firm_client(0)),
        Some(create_usable_key(2))
    );

    start_view(&mut fixture, View::from_configuration(1));
    fixture.engine.roll_back(sequence);
    assert_eq!(create_snapshot(&fixture.engine), expected);
}

#[test]
fn limits_change_within_their_ranges_and_windows_never_shrink() {
    let mut fixture = Fixture::new(Limits::default());
    let none = LimitChanges::default();
    for invalid in [
        LimitChanges {
            session_window: Some(1),
            ..none
        },
        LimitChanges {
            session_window: Some(u32::MAX),
            ..none
        },
        LimitChanges {
            results_per_client_max: Some(4096),
            ..none
        },
        LimitChanges {
            sessions_per_client_max: Some(0),
            ..none
        },
        LimitChanges {
            checkpoint_interval_us: Some(0),
            ..none
        },
    ] {
        let result = approve_as_quorum(&mut fixture, QuorumChange::SetLimits(invalid), None);
        assert_eq!(
            result,
            AdminResult::Refused(AdminError::InvalidLimits),
            "{invalid:?}"
        );
    }

    let changes = LimitChanges {
        sessions_per_client_max: Some(1),
        ..none
    };
    let result = approve_as_quorum(&mut fixture, QuorumChange::SetLimits(changes), None);
    assert_eq!(result, AdminResult::Applied);
    assert_eq!(fixture.engine.get_configuration().number, 1);
    let outcomes = fixture.execute_requests(CLIENT, &[create_open_request(1, 1, 7)]);
    assert!(
        matches!(outcomes[..], [Outcome::Refused(_)]),
        "{outcomes:?}"
    );
}
