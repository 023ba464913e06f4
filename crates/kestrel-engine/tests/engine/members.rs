//! Changes of members and of limits.

use std::sync::Arc;

use kestrel_engine::Engine;
use kestrel_protocol::admin::AdminOperation::{
    ApproveChange, ExecuteForClient, GetApprovals, ListSuspendedClients,
};
use kestrel_protocol::admin::{
    AdminError, AdminResult, ClientStatus, LimitChanges, QuorumChange, SignatureEvidence,
};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::cluster::{Cluster, Limits, Member, REPLICA_COUNT_MAX};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Ed25519Verifier, PublicKey, SecretKey, Signature, Signer};
use kestrel_protocol::ids::{Epoch, ReplicaId, RulesVersion, SessionId, View};
use kestrel_protocol::membership::{
    CONFIGURATION_NUMBER_MAX, CONFIGURATION_PROOF_BYTES_MAX, ChainError, ConfigurationProof,
    MEMBER_ADDRESSES_BYTES_MAX, MemberAddresses, MemberEntry, Membership,
};
use kestrel_protocol::quota::Resource;
use kestrel_protocol::request::{Action, OPERATION_BYTES_MAX, Outcome, SessionError};
use kestrel_protocol::signed::{Quorum, Signed};
use kestrel_protocol::state_machine::{Authority, Mode};

use crate::fixture::*;

fn create_usable_key(seed: u8) -> PublicKey {
    SecretKey::from_seed(&[seed; 32]).get_public_key()
}

fn create_change(firm: u16, replica_key: PublicKey, firm_key: PublicKey) -> QuorumChange {
    let member_entry = MemberEntry {
        member: Member {
            replica_key,
            firm_key,
        },
        addresses: MemberAddresses::from(&"a".repeat(MEMBER_ADDRESSES_BYTES_MAX)).unwrap(),
    };
    QuorumChange::SetMember {
        firm: ReplicaId(firm),
        member_entry,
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
fn neither_evidence_nor_approvals_against_a_replaced_firm_key_suspend_the_new_one() {
    let mut fixture = Fixture::new(Limits::default());
    administer_as_firm(&mut fixture, 0, APPROVAL);
    let approve_suspension = |fixture: &mut Fixture, firm, sequence| {
        let evidence = SignatureEvidence {
            sequence,
            envelope_digest: Default::default(),
            signature: Signature([7; 64]),
        };
        let approval = ApproveChange {
            round: 0,
            change: QuorumChange::Suspend(get_firm_client(0)),
            evidence: Some(evidence),
        };
        administer_as_firm(fixture, firm, approval)
    };
    let old_sequence = fixture.engine.get_point().sequence;
    for firm in [1, 2] {
        approve_suspension(&mut fixture, firm, old_sequence);
    }
    approve_as_quorum(&mut fixture, create_replacement(), None);
    start_view(&mut fixture, View::from_configuration(1));

    let result = approve_suspension(&mut fixture, 3, old_sequence);
    assert!(
        matches!(
            result,
            AdminResult::Refused(AdminError::StaleEvidence { .. })
        ),
        "{result:?}"
    );
    let sequence = fixture.engine.get_point().sequence;
    assert_eq!(
        approve_suspension(&mut fixture, 3, sequence),
        create_pending(0, &[3])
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

#[test]
fn other_firms_may_only_cancel_the_orders_of_a_suspended_firm() {
    let mut fixture = Fixture::new(Limits::default());
    let firm = ReplicaId(0);
    let execute = |operation| ExecuteForClient {
        client: CLIENT,
        session: SessionId(0),
        operation,
    };
    let list = ListSuspendedClients {
        firm,
        start: CLIENT,
    };
    let not_own = AdminResult::Refused(AdminError::NotOwnClient);
    assert_eq!(
        administer_as_firm(&mut fixture, 1, execute(CANCELLATION)),
        not_own
    );
    assert_eq!(
        administer_as_firm(&mut fixture, 1, list),
        AdminResult::Refused(AdminError::FirmNotSuspended)
    );
    let sequence = fixture.engine.get_point().sequence;
    let expected = create_snapshot(&fixture.engine);

    let change = QuorumChange::SuspendFirm(firm);
    assert_eq!(
        approve_as_quorum(&mut fixture, change, None),
        AdminResult::Applied
    );
    assert_eq!(
        approve_as_quorum(&mut fixture, change, None),
        AdminResult::Refused(AdminError::AlreadyInEffect)
    );
    fixture.assert_outcome(
        create_request(1, Action::Execute(b"a")),
        Outcome::Refused(SessionError::Revoked),
    );
    let outcomes = fixture.execute_requests(get_firm_client(0), &[create_open_request(0, 1, 7)]);
    assert_eq!(outcomes, [Outcome::Refused(SessionError::Suspended)]);

    let listing = administer_as_firm(&mut fixture, 1, list);
    assert!(
        matches!(listing, AdminResult::Clients { clients, next: None } if clients.len() == 1 && clients[0].client == CLIENT)
    );
    assert_eq!(
        administer_as_firm(&mut fixture, 1, execute(b"query")),
        not_own
    );
    administer_as_firm(&mut fixture, 1, execute(CANCELLATION));
    assert_eq!(
        fixture.get_calls(),
        [Call::new(CLIENT, Authority::Firm(firm), CANCELLATION)]
    );

    fixture.engine.roll_back(sequence);
    assert_eq!(create_snapshot(&fixture.engine), expected);
}

fn approve_as_firm(fixture: &mut Fixture, firm: u16, change: QuorumChange) -> AdminResult {
    administer_as_firm(
        fixture,
        firm,
        ApproveChange {
            round: 0,
            change,
            evidence: None,
        },
    )
}

#[test]
fn change_discards_the_pending_approvals_about_the_state_that_it_replaces() {
    let [old_replica_key, old_firm_key, new_replica_key, new_firm_key] =
        [1, 2, 3, 4].map(create_usable_key);
    let mut relocation = create_change(0, old_replica_key, old_firm_key);
    if let QuorumChange::SetMember { member_entry, .. } = &mut relocation {
        member_entry.addresses = MemberAddresses::from("moved").unwrap();
    }
    let replacement = create_change(0, new_replica_key, new_firm_key);
    let create_quota = |resource, value| QuorumChange::SetQuota {
        firm: ReplicaId(0),
        resource,
        value,
    };
    let create_limit = |count| {
        QuorumChange::SetLimits(LimitChanges {
            clients_per_firm_max: Some(count),
            ..LimitChanges::default()
        })
    };
    let suspension = QuorumChange::SuspendFirm(ReplicaId(0));

    for (pending, executed, is_discarded) in [
        (relocation, replacement, true),
        (
            relocation,
            create_change(0, new_replica_key, old_firm_key),
            true,
        ),
        (suspension, replacement, true),
        (suspension, relocation, false),
        (replacement, suspension, false),
        (
            create_quota(Resource::Clients, 5),
            create_quota(Resource::Clients, 6),
            true,
        ),
        (
            create_quota(Resource::Clients, 5),
            create_quota(Resource::Symbols, 6),
            false,
        ),
        (create_limit(5), create_limit(6), true),
    ] {
        let mut fixture = Fixture::new(Limits::default());
        approve_as_quorum(&mut fixture, create_replacement(), None);
        start_view(&mut fixture, View::from_configuration(1));
        for firm in [1, 2] {
            approve_as_firm(&mut fixture, firm, pending);
        }
        assert_eq!(
            approve_as_quorum(&mut fixture, executed, None),
            AdminResult::Applied
        );
        start_view(&mut fixture, View::from_configuration(2));

        let expected = if is_discarded {
            create_pending(0, &[3])
        } else {
            AdminResult::Applied
        };
        assert_eq!(
            approve_as_firm(&mut fixture, 3, pending),
            expected,
            "{pending:?} after {executed:?}"
        );
    }
}

#[test]
fn upgrade_discards_the_pending_approvals_about_a_member_that_has_changed() {
    let mut fixture = Fixture::create(
        create_cluster(Limits::default()),
        BatchKind::Requests(RulesVersion::V3),
    );
    let changes =
        [0, 1].map(|firm| create_change(firm, create_usable_key(3), create_usable_key(4)));
    for change in changes {
        approve_as_firm(&mut fixture, 1, change);
    }
    approve_as_quorum(&mut fixture, create_replacement(), None);
    start_view(&mut fixture, View::from_configuration(1));

    let results = changes.map(|change| approve_as_firm(&mut fixture, 2, change));
    assert_eq!(
        results,
        [create_pending(0, &[2]), create_pending(0, &[1, 2])]
    );
}

#[test]
fn upgrade_discards_the_pending_approvals_of_a_setting() {
    let mut fixture = Fixture::create(
        create_cluster(Limits::default()),
        BatchKind::Requests(RulesVersion::V3),
    );
    let create_quota = |value| QuorumChange::SetQuota {
        firm: ReplicaId(1),
        resource: Resource::Sessions,
        value,
    };
    approve_as_firm(&mut fixture, 1, create_quota(500));
    approve_as_quorum(&mut fixture, create_quota(400), None);
    start_view(&mut fixture, View(1));

    assert_eq!(
        approve_as_firm(&mut fixture, 2, create_quota(500)),
        create_pending(0, &[2])
    );
}

#[test]
fn reinstatement_cannot_activate_a_firm_key_that_is_being_replaced() {
    let mut fixture = Fixture::new(Limits::default());
    let reinstatement = QuorumChange::Reinstate(get_firm_client(0));
    approve_as_quorum(&mut fixture, QuorumChange::SuspendFirm(ReplicaId(0)), None);
    for firm in [1, 2] {
        approve_as_firm(&mut fixture, firm, reinstatement);
    }
    approve_as_quorum(&mut fixture, create_replacement(), None);

    assert_eq!(
        approve_as_firm(&mut fixture, 3, reinstatement),
        AdminResult::Refused(AdminError::ConfigurationPending(1))
    );
    let outcomes = fixture.execute_requests(get_firm_client(0), &[create_open_request(1, 1, 7)]);
    assert_eq!(outcomes, [Outcome::Refused(SessionError::Suspended)]);
}

#[test]
fn suspension_that_would_leave_no_quorum_of_firm_keys_is_refused() {
    let mut fixture = Fixture::new(Limits::default());
    approve_as_quorum(&mut fixture, QuorumChange::SuspendFirm(ReplicaId(0)), None);
    let evidence = SignatureEvidence {
        sequence: fixture.engine.get_point().sequence,
        envelope_digest: Default::default(),
        signature: Signature([7; 64]),
    };
    let suspension = QuorumChange::SuspendFirm(ReplicaId(1));
    for change in [suspension, QuorumChange::Suspend(get_firm_client(1))] {
        let result = approve_as_quorum(&mut fixture, change, Some(evidence));
        assert_eq!(result, AdminResult::Refused(AdminError::TooFewFirms));
    }

    approve_as_quorum(
        &mut fixture,
        QuorumChange::Reinstate(get_firm_client(0)),
        None,
    );
    assert_eq!(
        approve_as_quorum(&mut fixture, suspension, None),
        AdminResult::Applied
    );
}

#[test]
fn all_remaining_firms_restore_a_quorum_after_too_many_earlier_suspensions() {
    let set_quota = QuorumChange::SetQuota {
        firm: ReplicaId(2),
        resource: Resource::Sessions,
        value: 1234,
    };
    let firm_key = create_cluster(Limits::default()).genesis.members[1].firm_key;
    for restoration in [
        QuorumChange::Reinstate(get_firm_client(1)),
        create_change(1, create_usable_key(1), create_usable_key(2)),
    ] {
        let mut fixture = Fixture::create(
            create_cluster(Limits::default()),
            BatchKind::Requests(RulesVersion::V3),
        );
        let is_applied_by = |fixture: &mut Fixture, change| {
            [2, 3].map(|firm| approve_as_firm(fixture, firm, change) == AdminResult::Applied)
        };
        for firm in [0, 1].map(ReplicaId) {
            assert_eq!(
                approve_as_quorum(&mut fixture, QuorumChange::SuspendFirm(firm), None),
                AdminResult::Applied
            );
        }
        let first_reinstatement = QuorumChange::Reinstate(get_firm_client(0));
        assert_eq!(is_applied_by(&mut fixture, first_reinstatement), [false; 2]);

        fixture.kind = BatchKind::PROPOSED;
        for change in [set_quota, create_change(1, create_usable_key(3), firm_key)] {
            assert_eq!(is_applied_by(&mut fixture, change), [false; 2]);
        }
        assert_eq!(is_applied_by(&mut fixture, restoration), [false, true]);
        assert_eq!(is_applied_by(&mut fixture, first_reinstatement), [false; 2]);
    }
}

/// Returns four members whose replica keys have the seeds 0 to 3.
fn create_signing_cluster() -> Cluster {
    let mut genesis = create_cluster(Limits::default()).genesis.clone();
    for (seed, member) in (0..).zip(&mut genesis.members) {
        member.replica_key = create_usable_key(seed);
    }
    Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap()
}

/// Returns configuration `number`, which gives replica id 0 the key of `new_seed`, signed for replica ids 0 to 2 by `signer_seeds`.
fn create_proof(
    cluster: &Cluster,
    number: u64,
    new_seed: u8,
    signer_seeds: &[u8],
) -> ConfigurationProof {
    let mut membership = Membership::from_genesis(&cluster.genesis);
    membership.number = number;
    membership.entries[0].member.replica_key = create_usable_key(new_seed);
    let body = membership.to_vote();
    let sign = |(id, seed): (ReplicaId, &u8)| {
        let signed = Signed::sign(body, cluster, id, &SecretKey::from_seed(&[*seed; 32]));
        (id, signed.signature)
    };
    let signatures = cluster
        .iter_replicas()
        .zip(signer_seeds)
        .map(sign)
        .collect();
    ConfigurationProof {
        membership: Arc::new(membership),
        votes: Quorum { body, signatures },
    }
}

#[test]
fn forged_configuration_does_not_extend_the_chain() {
    let cluster = create_signing_cluster();
    let first = create_proof(&cluster, 1, 10, &[0, 1, 2]);
    let altered = ConfigurationProof {
        membership: create_proof(&cluster, 1, 11, &[]).membership,
        ..first.clone()
    };
    for forged in [
        altered,
        create_proof(&cluster, 1, 10, &[0, 1]),
        create_proof(&cluster, 1, 10, &[10, 1, 2]),
    ] {
        assert_eq!(
            cluster.add_configuration(&forged),
            Err(ChainError::InvalidProof(1))
        );
    }
    let second = create_proof(&cluster, 2, 20, &[10, 1, 2]);
    assert_eq!(
        cluster.add_configuration(&second),
        Err(ChainError::Gap {
            actual: 2,
            latest: 0
        })
    );

    assert_eq!(cluster.add_configuration(&first), Ok(true));
    assert_eq!(cluster.add_configuration(&first), Ok(false));
    let fork = create_proof(&cluster, 1, 11, &[0, 1, 2]);
    assert_eq!(
        cluster.add_configuration(&fork),
        Err(ChainError::Conflict(1))
    );
    let by_evicted_key = create_proof(&cluster, 2, 20, &[0, 1, 2]);
    assert_eq!(
        cluster.add_configuration(&by_evicted_key),
        Err(ChainError::InvalidProof(2))
    );
    assert_eq!(cluster.add_configuration(&second), Ok(true));
    assert_eq!(
        cluster.get_replica_key(ReplicaId(0)),
        Some(create_usable_key(20))
    );
}

#[test]
fn proof_of_the_largest_cluster_fits_its_limit() {
    let QuorumChange::SetMember { member_entry, .. } = create_replacement() else {
        unreachable!("the change replaces a member");
    };
    let membership = Membership {
        number: CONFIGURATION_NUMBER_MAX,
        entries: vec![member_entry; REPLICA_COUNT_MAX],
        limits: Limits::default(),
    };
    let signatures = vec![(ReplicaId(0), Signature([0; 64])); 2 * REPLICA_COUNT_MAX / 3 + 1];
    let proof = ConfigurationProof {
        votes: Quorum {
            body: membership.to_vote(),
            signatures,
        },
        membership: Arc::new(membership),
    };
    assert!(codec::encode(&proof).len() < CONFIGURATION_PROOF_BYTES_MAX);
}
