//! Suspending a client for an invalid signature, and reinstating it.

use kestrel_protocol::admin::AdminOperation::*;
use kestrel_protocol::admin::QuorumChange::{Reinstate, Suspend};
use kestrel_protocol::admin::{AdminError, AdminResult, ClientStatus, SignatureEvidence};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::crypto::{SecretKey, Signature, Signer};
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{ClientId, Epoch, Sequence, SessionId};
use kestrel_protocol::request::Action::Execute;
use kestrel_protocol::request::{Outcome, Request, SessionError};

use crate::fixture::*;

const SUSPECT: ClientId = ClientId(1_000_001);

/// Registers [`SUSPECT`], and executes its signed envelope that opens session 0 and sends request 1.
fn create_fixture() -> (Fixture, SignatureEvidence) {
    let mut fixture = Fixture::new(Limits::default());
    let key = SecretKey::from_seed(&[1; 32]);
    administer_as_firm(
        &mut fixture,
        0,
        RegisterClient {
            client: SUSPECT,
            key: key.get_public_key(),
        },
    );

    let unsigned = create_envelope(
        SUSPECT,
        &[
            create_open_request(0, 1, 7),
            create_request(1, Execute(b"a")),
        ],
    );
    let cluster = create_cluster(Limits::default());
    let envelope = Envelope::sign(
        *unsigned.get_header(),
        unsigned.get_body().clone(),
        &cluster,
        &key,
    );
    fixture.execute_envelopes(vec![envelope.clone()]);
    let evidence = SignatureEvidence::new(fixture.engine.get_point().sequence, &envelope);
    (fixture, evidence)
}

fn corrupt_signature(evidence: SignatureEvidence) -> SignatureEvidence {
    SignatureEvidence {
        signature: Signature([7; 64]),
        ..evidence
    }
}

#[test]
fn neither_a_valid_signature_nor_a_minority_suspends_a_client() {
    let (mut fixture, valid) = create_fixture();
    let invalid = corrupt_signature(valid);
    for evidence in [
        None,
        Some(valid),
        Some(SignatureEvidence {
            sequence: Sequence(1000),
            ..invalid
        }),
    ] {
        let result = approve_as_quorum(&mut fixture, Suspend(SUSPECT), evidence);
        assert_eq!(result, AdminResult::Refused(AdminError::InvalidEvidence));
    }
    for firm in [1, 2, 1] {
        let approval = ApproveChange {
            round: 0,
            change: Suspend(SUSPECT),
            evidence: Some(invalid),
        };
        assert!(matches!(
            administer_as_firm(&mut fixture, firm, approval),
            AdminResult::Pending { .. }
        ));
    }
    let outcomes = fixture.execute_requests(SUSPECT, &[create_request(2, Execute(b"b"))]);
    assert_eq!(outcomes, [create_executed(1, b"b")]);
}

#[test]
fn suspended_client_is_refused_until_it_is_reinstated_and_nothing_executes_late() {
    let (mut fixture, evidence) = create_fixture();
    let evidence = Some(corrupt_signature(evidence));
    assert_eq!(
        approve_as_quorum(&mut fixture, Suspend(SUSPECT), evidence),
        AdminResult::Applied
    );
    assert_eq!(
        fixture.execution.changed_clients[0].status,
        ClientStatus::Suspended
    );

    let requests = [
        create_request(1, Execute(b"a")),
        create_request(2, Execute(b"b")),
        create_open_request(0, 2, 8),
    ];
    let suspended = Outcome::Refused(SessionError::Suspended);
    assert_eq!(
        fixture.execute_requests(SUSPECT, &requests),
        [create_executed(0, b"a"), suspended, suspended]
    );
    let cancellation = ExecuteForClient {
        client: SUSPECT,
        session: SessionId(0),
        operation: b"cancel",
    };
    assert!(matches!(
        administer_as_firm(&mut fixture, 0, cancellation),
        AdminResult::Executed { .. }
    ));

    assert_eq!(
        approve_as_quorum(&mut fixture, Reinstate(SUSPECT), None),
        AdminResult::Applied
    );
    assert_eq!(
        fixture.execution.changed_clients[0].status,
        ClientStatus::Active
    );
    let wrong_epoch = Outcome::Refused(SessionError::WrongEpoch { current: Epoch(2) });
    assert_eq!(
        fixture.execute_requests(SUSPECT, &requests),
        [wrong_epoch; 3]
    );
    let resumed = [
        create_open_request(0, 3, 9),
        Request {
            epoch: Epoch(3),
            ..requests[1]
        },
    ];
    assert_eq!(
        fixture.execute_requests(SUSPECT, &resumed)[1],
        create_executed(1, b"b")
    );

    let result = approve_as_quorum(&mut fixture, Suspend(SUSPECT), evidence);
    assert!(
        matches!(
            result,
            AdminResult::Refused(AdminError::StaleEvidence { .. })
        ),
        "{result:?}"
    );
}
