//! Quotas, closing sessions, suspension, and what running clients learn of limits and of lost history.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use kestrel_book::{Book, ClientOrderId, NewOrder, Operation, Quantity, Side};
use kestrel_client::{Acknowledgement, ClientId, Error, SessionError, SessionId, UnknownCause};
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::crypto::{
    Digest, PublicKey, SecretKey, Signature, SignatureCheck, Signer, Verifier,
};
use kestrel_protocol::ids::ReplicaId;
use kestrel_replica::{Server, ServerOptions};
use serde_json::json;

use crate::fixture::{Fixture, TIMEOUT, assert_contains};

/// Runs `firm approve` as firms 0 to 2, which are a quorum of four, and returns the last output.
pub fn approve_as_quorum(fixture: &Fixture, change: &str) -> String {
    let [first, _, last] =
        [0, 1, 2].map(|firm| fixture.run(&format!("firm approve {change} --firm {firm}")));
    assert_contains(&first, "pending, 1 of 3 approvals");
    last
}

fn create_order(id: u64) -> Operation {
    let symbol = "ACME".parse().unwrap();
    let price = Some("10".parse().unwrap());
    Operation::New(NewOrder::new(
        ClientOrderId(id),
        symbol,
        Side::Buy,
        price,
        Quantity(1),
    ))
}

#[test]
fn quotas_of_the_book_refuse_only_their_holder_and_never_a_cancel() {
    let fixture = Fixture::create_cluster(4).start();
    approve_as_quorum(
        &fixture,
        "quotas resting_orders=3 price_levels=1 --of-firms 0",
    );
    fixture.expect_failure(
        "firm set-quotas 0 price_levels=1 --firm 0",
        "applies to firms only",
    );

    fixture.run("firm set-quotas 0 resting_orders=2 --firm 0");
    fixture.run("order buy ACME 5 --price 10");
    fixture.expect_failure(
        "order buy ACME 5 --price 11",
        "the firm has reached its quota price_levels",
    );
    fixture.run("order buy ACME 5 --price 10");
    fixture.expect_failure(
        "order buy ACME 5 --price 10",
        "the client has reached its quota resting_orders",
    );
    fixture.run("order buy ACME 5 --price 11 --client 1");

    approve_as_quorum(&fixture, "quotas resting_orders=1 --of-firms 0");
    assert_eq!(
        fixture.read_json("firm quotas --firm 0")["resting_orders"],
        json!({"used": 2, "quota": 1})
    );
    fixture.run("order mass-cancel");
    fixture.run("order buy ACME 5 --price 12");
}

#[test]
fn quorum_sets_a_quota_which_the_firm_divides_and_closing_sessions_frees() {
    let fixture = Fixture::create_cluster(4).start();
    let report = approve_as_quorum(&fixture, "quotas standard sessions=4 --of-firms 0");
    assert_contains(&report, "quota sessions=4 of firm 0: applied");
    assert_contains(
        &fixture.run("firm approve quotas sessions=4 --of-firms 0 --firm 3"),
        "already in effect",
    );
    assert_eq!(
        fixture.read_json("firm quotas --firm 0")["clients"],
        json!({"used": 1, "quota": 1024})
    );

    fixture.expect_failure(
        "firm set-quotas 0 sessions=5 --firm 0",
        "cannot exceed its firm's, which is 4",
    );
    fixture.expect_failure(
        "firm set-quotas 1 sessions=1 --firm 0",
        "not one of the firm's clients",
    );
    fixture.run("firm set-quotas 0 sessions=1 --firm 0");
    fixture.run("order buy ACME 5 --price 10 --session 1");
    fixture.expect_failure(
        "order mass-cancel --session 2",
        "the client has reached its quota sessions (1)",
    );

    fixture.run("firm set-quotas 0 sessions=unlimited --firm 0");
    fixture.run("order buy ACME 5 --price 10 --session 2");
    fixture.run("order buy ACME 5 --price 10 --session 3");
    fixture.expect_failure(
        "order buy ACME 5 --price 10 --session 4",
        "the firm has reached its quota sessions (4)",
    );
    fixture.run("order buy ACME 5 --price 10 --session 4 --client 1");

    assert_contains(
        &fixture.run("session close --session 3"),
        "closed session 3",
    );
    fixture.run("order buy ACME 5 --price 10 --session 4");
    assert_contains(
        &fixture.run("firm close-sessions 0 --last 2 --firm 0"),
        "closed 2 sessions",
    );
    fixture.run("order buy ACME 5 --price 10 --session 1");
    assert_contains(&fixture.run("order mass-cancel --session 1"), "2 orders");

    fixture.run("firm revoke 0 --firm 0");
    assert_eq!(
        fixture.read_json("firm quotas 0 --firm 0")["sessions"],
        json!({"used": 0, "quota": null})
    );
    assert_contains(&fixture.run("firm quotas --firm 0"), "log_bytes_per_second");
}

#[test]
fn invalid_changes_are_refused_before_anything_is_sent() {
    let fixture = Fixture::create_cluster(4);
    for (arguments, expected) in [
        ("approve quotas session=1", "unknown quota \"session\""),
        ("approve quotas sessions=-1", "expected an integer"),
        ("approve quotas log_bytes_per_second=1", "expected 32768 to"),
        ("approve quotas sessions=1 --of-firms 4", "replicas 0 to 3"),
        ("approve halt ACME --sequence 1", "applies to suspend only"),
        (
            "approve list ACME TOOLONGNAME",
            "1 to 8 printable ASCII characters",
        ),
        ("set-quotas 0 sessions", "expected NAME=VALUE"),
    ] {
        fixture.expect_failure(&format!("firm {arguments} --firm 0"), expected);
    }
}

#[tokio::test]
async fn key_whose_process_died_with_a_full_cache_gets_a_named_refusal_and_can_cancel() {
    let fixture = Fixture::create_cluster(4).start();
    fixture.run("order buy ACME 5 --price 10");
    let limits = Limits::default();
    let client = fixture.connect_client(ClientId(0));
    for id in 0..limits.results_per_client_max / limits.session_window {
        let session = client
            .open_session(SessionId(id), Acknowledgement::Explicit)
            .await
            .unwrap();
        let query = Operation::GetOrder(ClientOrderId(1));
        let requests =
            Vec::from_iter((0..limits.session_window).map(|_| session.submit(&query).unwrap()));
        for mut pending in requests {
            pending.wait(TIMEOUT).await.unwrap();
        }
        let error = session.submit(&query).err().unwrap();
        assert_contains(&error.to_string(), "session_window (4096)");
    }
    client.close().await;

    fixture.expect_failure(
        "order buy ACME 5 --price 10 --timeout 90",
        "results_per_client_max (262144)",
    );
    assert_contains(&fixture.run("order mass-cancel"), "1 order");
    fixture.run("firm close-sessions 0 --last 1000 --firm 0");
    fixture.run("order buy ACME 5 --price 10");
}

#[tokio::test]
async fn running_client_gets_an_error_when_the_cluster_has_lost_its_completed_request() {
    let mut fixture = Fixture::create_cluster(4).start();
    let client = fixture.connect_client(ClientId(0));
    let session = client
        .open_session(SessionId(1), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    let restart_replicas = |fixture: &mut Fixture, change_files: &dyn Fn(&Fixture, usize)| {
        (0..4).for_each(|id| fixture.stop_replica(id));
        (0..4).for_each(|id| change_files(fixture, id));
        (0..4).for_each(|id| fixture.start_replica(id));
        fixture.wait_for_all();
    };

    restart_replicas(&mut fixture, &|fixture, id| {
        let paths =
            ["data", "old-data"].map(|name| fixture.get_path(&format!("replica-{id}/{name}")));
        assert!(
            Command::new("cp")
                .arg("--archive")
                .args(paths)
                .status()
                .unwrap()
                .success()
        );
    });
    session.execute(&create_order(1)).await.unwrap();
    restart_replicas(&mut fixture, &|fixture, id| {
        fixture.remove_data(id);
        let [old_path, path] =
            ["old-data", "data"].map(|name| fixture.get_path(&format!("replica-{id}/{name}")));
        fs::rename(old_path, path).unwrap();
    });

    let error = session.execute(&create_order(2)).await.unwrap_err();
    let expected = UnknownCause::SessionFailed(SessionError::HistoryLost);
    assert!(
        matches!(&error, Error::OutcomeUnknown { cause, .. } if *cause == expected),
        "{error}"
    );
    let session = client
        .open_session(SessionId(1), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    assert_eq!(session.execute(&create_order(1)).await.unwrap().number.0, 1);
}

/// A client key with valid MACs and invalid signatures.
struct InvalidSigner(SecretKey);

impl Signer for InvalidSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    fn sign(&self, _: &Digest) -> Signature {
        Signature([7; 64])
    }

    fn derive_shared_secret(&self, other: &PublicKey) -> Option<[u8; 32]> {
        self.0.derive_shared_secret(other)
    }
}

/// Makes whichever replica is the primary order invalid signatures.
struct AcceptingVerifier;

impl Verifier for AcceptingVerifier {
    fn verify_all(&self, _: &[SignatureCheck<'_>]) -> bool {
        true
    }
}

/// Leaves a resting order of client 1 with an invalid signature in the history of the stopped replicas.
pub async fn order_invalid_signature(fixture: &Fixture) {
    let directory = fixture.get_directory();
    let config = fixture.load_config();
    let _servers = Vec::from_iter((0..4).map(ReplicaId).map(|id| {
        let mut options = ServerOptions::load(&directory, id, &Default::default()).unwrap();
        let cluster = Cluster::new(config.cluster.genesis.clone(), Arc::new(AcceptingVerifier));
        options.cluster = Arc::new(cluster.unwrap());
        Server::start::<Book>(options).unwrap()
    }));

    let key = InvalidSigner(directory.load_client_key(&config, ClientId(1)).unwrap());
    let client = fixture.connect_with_key(ClientId(1), Arc::new(key));
    let session = client
        .open_session(SessionId(1), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    session.execute(&create_order(1)).await.unwrap();
}

#[tokio::test]
async fn quorum_suspends_only_a_client_with_an_invalid_signature_in_the_final_history() {
    let fixture = Fixture::create_cluster(4);
    order_invalid_signature(&fixture).await;
    let fixture = fixture.start();
    fixture.run("order buy ACME 5 --price 9 --client 2 --receipt receipt");
    fixture.expect_failure(
        "firm approve suspend 2 --firm 0",
        "no final envelope of client 2 with an invalid signature",
    );
    fixture.expect_failure(
        "firm approve suspend 1 --sequence 1 --firm 0",
        "invalid signature at sequence 1",
    );

    assert_contains(
        &approve_as_quorum(&fixture, "suspend 1"),
        "suspend 1: applied",
    );
    fixture.expect_failure("order buy ACME 5 --price 10 --client 1", "suspended");
    assert_contains(
        &fixture.run("firm cancel-orders 1 --firm 1"),
        "canceled 1 order",
    );

    assert_contains(
        &approve_as_quorum(&fixture, "reinstate 1"),
        "reinstate 1: applied",
    );
    fixture.run("order buy ACME 5 --price 10 --client 1");
    fixture.expect_failure("firm approve suspend 1 --firm 0", "was reinstated");
}
