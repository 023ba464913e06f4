//! Registration, revocation, and operations under the authority of a firm or a quorum.

use kestrel_engine::{APPROVAL_LIFETIME_US, Engine};
use kestrel_protocol::admin::AdminOperation::*;
use kestrel_protocol::admin::{APPROVALS_PER_FIRM_MAX, AdminError, AdminResult, ClientStatus};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::PublicKey;
use kestrel_protocol::ids::{
    ClientId, Position, ReplicaId, RequestNumber, RulesVersion, SessionId,
};
use kestrel_protocol::request::{Action, Outcome, Request, SessionError};
use kestrel_protocol::state_machine::{Authority, Mode};

use crate::fixture::*;

#[test]
fn a_firm_registers_clients_within_its_range_and_quota() {
    let mut fixture = Fixture::new(Limits {
        clients_per_firm_max: 1,
        ..Limits::default()
    });
    let (first, last) = (ClientId(1_000_001), ClientId(1_999_999));
    let create_registration = |client, byte| RegisterClient {
        client,
        key: create_key(byte),
    };
    for client in [
        ClientId(5),
        get_firm_client(0),
        get_firm_client(1),
        ClientId(2_000_001),
    ] {
        let result = administer_as_firm(&mut fixture, 0, create_registration(client, 1));
        assert_eq!(
            result,
            AdminResult::Refused(AdminError::OutOfRange { first, last })
        );
    }
    let result = administer_as_client(&mut fixture, CLIENT, create_registration(first, 1));
    assert_eq!(result, AdminResult::Refused(AdminError::NotFirm));
    assert_eq!(
        administer_as_firm(&mut fixture, 0, create_registration(last, 1)),
        AdminResult::Registered
    );
    let changed = fixture.execution.changed_clients.iter();
    let changed: Vec<_> = changed.map(|profile| (profile.id, profile.key)).collect();
    assert_eq!(changed, [(last, create_key(1))]);
    assert_eq!(
        administer_as_firm(&mut fixture, 0, RevokeClient { client: last }),
        AdminResult::Revoked
    );
    for (client, error) in [
        (last, AdminError::AlreadyRegistered),
        (first, AdminError::TooManyClients),
    ] {
        assert_eq!(
            administer_as_firm(&mut fixture, 0, create_registration(client, 2)),
            AdminResult::Refused(error)
        );
    }
    assert_eq!(fixture.engine.get_client_key(last), Some(create_key(1)));
    assert_eq!(fixture.engine.iter_clients().count(), 7);
}

#[test]
fn a_revoked_client_keeps_its_cached_outcomes_and_its_firm_can_act_for_it() {
    let mut fixture = Fixture::new(Limits::default());
    fixture.assert_outcome(
        create_request(1, Action::Execute(b"a")),
        create_executed(0, b"a"),
    );
    let execution = ExecuteForClient {
        client: CLIENT,
        session: SessionId(0),
        operation: b"cancel",
    };
    let revocation = RevokeClient { client: CLIENT };
    for (firm, operation) in [
        (1, revocation),
        (1, execution),
        (
            0,
            RevokeClient {
                client: get_firm_client(0),
            },
        ),
    ] {
        assert_eq!(
            administer_as_firm(&mut fixture, firm, operation),
            AdminResult::Refused(AdminError::NotOwnClient)
        );
    }
    assert_eq!(
        administer_as_firm(&mut fixture, 0, revocation),
        AdminResult::Revoked
    );
    fixture.assert_outcome(
        create_request(1, Action::Execute(b"a")),
        create_executed(0, b"a"),
    );
    fixture.assert_outcome(
        create_request(2, Action::Execute(b"b")),
        Outcome::Refused(SessionError::Revoked),
    );
    fixture.assert_outcome(
        create_open_request(1, 1, 0),
        Outcome::Refused(SessionError::Revoked),
    );
    assert_eq!(
        administer_as_firm(&mut fixture, 0, execution),
        AdminResult::Executed {
            result: b"cancel".into()
        }
    );
    assert_eq!(
        fixture.get_calls()[1..],
        [Call::new(CLIENT, Authority::Firm(ReplicaId(0)), b"cancel")]
    );
    assert_eq!(fixture.engine.get_next_position(), Position(1));
}

#[test]
fn a_quorum_of_distinct_firms_executes_once_and_a_late_approval_is_not_kept() {
    let mut fixture = Fixture::new(Limits::default());
    assert_eq!(
        administer_as_firm(&mut fixture, 0, APPROVAL),
        create_pending(0, &[0])
    );
    assert_eq!(
        administer_as_firm(&mut fixture, 0, APPROVAL),
        create_pending(0, &[0])
    );
    assert_eq!(
        administer_as_firm(
            &mut fixture,
            1,
            Approve {
                round: 0,
                operation: b"list"
            }
        ),
        create_pending(0, &[1])
    );
    assert_eq!(
        administer_as_firm(&mut fixture, 2, APPROVAL),
        create_pending(0, &[0, 2])
    );
    assert_eq!(
        administer_as_firm(&mut fixture, 3, APPROVAL),
        AdminResult::Executed {
            result: b"halt".into()
        }
    );
    assert_eq!(
        administer_as_firm(&mut fixture, 1, APPROVAL),
        AdminResult::Refused(AdminError::WrongRound { current: 1 })
    );
    assert_eq!(
        administer_as_firm(&mut fixture, 1, GetApprovals { operation: b"halt" }),
        create_pending(1, &[])
    );
    assert_eq!(
        administer_as_firm(
            &mut fixture,
            1,
            Approve {
                round: 1,
                operation: b"halt"
            }
        ),
        create_pending(1, &[1])
    );
    assert_eq!(
        fixture.get_calls(),
        [Call::new(get_firm_client(3), Authority::Quorum, b"halt")]
    );
}

#[test]
fn withdrawn_and_expired_approvals_do_not_count() {
    let mut fixture = Fixture::new(Limits::default());
    let withdrawal = Withdraw { operation: b"halt" };
    administer_as_firm(&mut fixture, 0, APPROVAL);
    assert_eq!(
        administer_as_firm(&mut fixture, 1, withdrawal),
        AdminResult::Refused(AdminError::NotApproved)
    );
    administer_as_firm(&mut fixture, 1, APPROVAL);
    assert_eq!(
        administer_as_firm(&mut fixture, 1, withdrawal),
        AdminResult::Withdrawn
    );
    fixture.timestamp += 1;
    assert_eq!(
        administer_as_firm(&mut fixture, 2, APPROVAL),
        create_pending(0, &[0, 2])
    );
    fixture.timestamp += APPROVAL_LIFETIME_US;
    assert_eq!(
        administer_as_firm(&mut fixture, 3, APPROVAL),
        create_pending(0, &[2, 3])
    );
}

#[test]
fn pending_approvals_are_bounded_per_firm() {
    let mut fixture = Fixture::new(Limits::default());
    for index in 0..APPROVALS_PER_FIRM_MAX {
        let result = administer_as_firm(
            &mut fixture,
            0,
            Approve {
                round: 0,
                operation: &index.to_le_bytes(),
            },
        );
        assert_eq!(result, create_pending(0, &[0]));
    }
    assert_eq!(
        administer_as_firm(&mut fixture, 0, APPROVAL),
        AdminResult::Refused(AdminError::TooManyApprovals)
    );
    assert_eq!(
        administer_as_firm(&mut fixture, 1, APPROVAL),
        create_pending(0, &[1])
    );
    fixture.timestamp += APPROVAL_LIFETIME_US + 1;
    assert_eq!(
        administer_as_firm(&mut fixture, 0, APPROVAL),
        create_pending(0, &[0])
    );
}

#[test]
fn flood_of_administration_is_throttled_only_for_its_firm_and_only_until_repaid() {
    let mut fixture = Fixture::new(Limits::default());
    let encoded = codec::encode(&APPROVAL);
    let mut is_throttled = |timestamp, firm, number| {
        fixture.timestamp = timestamp;
        let request = Request {
            acknowledged_through: RequestNumber(number - 1),
            ..create_request(number, Action::Administer(&encoded))
        };
        match fixture.execute_requests(get_firm_client(firm), &[request])[0] {
            Outcome::Throttled => true,
            Outcome::Administered(_) => false,
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    };

    let throttled_number = (1..1000).find(|number| is_throttled(1000, 0, *number));
    assert_eq!(throttled_number, Some(257));
    assert!(!is_throttled(1000, 1, 1));
    assert!(is_throttled(1000, 0, 257));
    assert!(!is_throttled(1000 + RETRY_DELAY_US, 0, 257));
}

#[test]
fn key_of_small_order_is_refused_and_one_from_the_initial_rules_is_revoked() {
    let usable_key = create_key(20);
    let weak_keys = [
        PublicKey {
            signing: [0; 32],
            ..usable_key
        },
        PublicKey {
            exchange: [0; 32],
            ..usable_key
        },
    ];
    let [old_client, new_client] = [1_000_001, 1_000_002].map(ClientId);
    for key in weak_keys {
        let mut fixture = Fixture::create_with_initial_rules(Limits::default());
        let result = administer_as_firm(
            &mut fixture,
            0,
            RegisterClient {
                client: old_client,
                key,
            },
        );
        assert_eq!(result, AdminResult::Registered);

        fixture.kind = BatchKind::PROPOSED;
        let changed_clients = fixture.execute_envelopes(Vec::new()).changed_clients.iter();
        let statuses = Vec::from_iter(changed_clients.map(|client| (client.id, client.status)));
        assert_eq!(statuses, [(old_client, ClientStatus::Revoked)]);
        assert_eq!(fixture.revocations.0, [old_client]);

        let result = administer_as_firm(
            &mut fixture,
            0,
            RegisterClient {
                client: new_client,
                key,
            },
        );
        assert!(
            matches!(result, AdminResult::Refused(error) if error.to_string().contains("small order"))
        );
    }
}

#[test]
fn a_firm_names_a_successor_among_its_own_clients_and_a_snapshot_keeps_it() {
    let mut fixture = Fixture::new(Limits::default());
    let (own_client, rival) = (ClientId(1_000_001), ClientId(2_000_001));
    for (firm, client) in [(0, own_client), (1, rival)] {
        let key = create_key(1);
        administer_as_firm(&mut fixture, firm, RegisterClient { client, key });
    }

    let refusal = AdminResult::Refused(AdminError::NotOwnClient);
    for (firm, successor, expected) in [
        (0, own_client, &AdminResult::Applied),
        (0, rival, &refusal),
        (1, rival, &refusal),
    ] {
        let operation = SetSuccessor {
            client: CLIENT,
            successor,
        };
        assert_eq!(&administer_as_firm(&mut fixture, firm, operation), expected);
    }

    let snapshot = create_snapshot(&fixture.engine);
    let engine =
        Engine::<Recorder>::restore(create_cluster(Limits::default()), &snapshot, Mode::Final)
            .unwrap();
    let profile = engine.iter_clients().find(|profile| profile.id == CLIENT);
    assert_eq!(profile.unwrap().successor, Some(own_client));
}

#[test]
fn a_firm_cannot_register_a_key_twice_before_or_after_its_revocation() {
    let key = create_key(1);
    let [first, second] = [1_000_001, 1_000_002].map(ClientId);
    for rules_version in [RulesVersion::V3, RulesVersion::V4] {
        for is_revoked in [false, true] {
            let mut fixture = Fixture::create_with_initial_rules(Limits::default());
            fixture.kind = BatchKind::Requests(rules_version);
            administer_as_firm(&mut fixture, 0, RegisterClient { client: first, key });
            if is_revoked {
                administer_as_firm(&mut fixture, 0, RevokeClient { client: first });
            }
            let result = administer_as_firm(
                &mut fixture,
                0,
                RegisterClient {
                    client: second,
                    key,
                },
            );
            let expected = match rules_version {
                RulesVersion::V3 => AdminResult::Registered,
                _ => AdminResult::Refused(AdminError::KeyAlreadyRegistered(first)),
            };
            assert_eq!(result, expected);

            // Otherwise a rival that registers a pending key first could block it.
            let client = ClientId(2_000_001);
            assert_eq!(
                administer_as_firm(&mut fixture, 1, RegisterClient { client, key }),
                AdminResult::Registered
            );
        }
    }
}
