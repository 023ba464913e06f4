//! Quotas, closing sessions, suspension, and what running clients learn of limits and of lost history.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_book::{Book, ClientOrderId, NewOrder, Operation, Quantity, Side};
use kestrel_client::{Acknowledgement, ClientId, Error, SessionError, SessionId, UnknownCause};
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::crypto::{
    Digest, PublicKey, SecretKey, Signature, SignatureCheck, Signer, Verifier,
};
use kestrel_protocol::envelope::{Envelope, Submission};
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::message::client::{Attach, RouteId, ToReplica};
use kestrel_replica::{Server, ServerOptions};
use kestrel_transport::{Dialer, Target};
use mio::{Events, Poll, Token};
use serde_json::json;

use crate::audit::trade_past_checkpoint;
use crate::fixture::{Fixture, TIMEOUT, assert_contains, wait_until};
use crate::upgrade::open_store;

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

const INVALID_SIGNATURE: Signature = Signature([7; 64]);

/// A client key with valid MACs and invalid signatures.
struct InvalidSigner(SecretKey);

impl Signer for InvalidSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    fn sign(&self, _: &Digest) -> Signature {
        INVALID_SIGNATURE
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

/// Runs the replicas with an [`AcceptingVerifier`] until the result is dropped.
fn start_accepting_servers(fixture: &Fixture) -> Vec<Server> {
    let directory = fixture.get_directory();
    let config = fixture.load_config();
    Vec::from_iter((0..4).map(ReplicaId).map(|id| {
        let mut options = ServerOptions::load(&directory, id, &Default::default()).unwrap();
        let cluster = Cluster::new(config.cluster.genesis.clone(), Arc::new(AcceptingVerifier));
        options.cluster = Arc::new(cluster.unwrap());
        Server::start::<Book>(options).unwrap()
    }))
}

/// Leaves a resting order of client 1 with an invalid signature in the history of the stopped replicas.
pub async fn order_invalid_signature(fixture: &Fixture) {
    let directory = fixture.get_directory();
    let config = fixture.load_config();
    let _servers = start_accepting_servers(fixture);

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

/// Returns the readable final envelopes of `replica` that an [`InvalidSigner`] has signed.
fn list_invalid_envelopes(fixture: &Fixture, replica: u16) -> Vec<(Sequence, Envelope)> {
    let store = open_store(fixture, ReplicaId(replica));
    let runs = store.read_final_runs().into_iter().flatten();
    let mut envelopes = Vec::new();
    for batch in runs.map_while(Result::ok).flat_map(|run| run.batches) {
        for envelope in &batch.envelopes {
            if *envelope.get_signature() == INVALID_SIGNATURE {
                envelopes.push((batch.get_sequence(), envelope.clone()));
            }
        }
    }
    envelopes
}

/// Sends `envelope` with its original MACs to every replica until `is_ordered`.
fn replay_envelope(fixture: &Fixture, envelope: &Envelope, is_ordered: impl Fn() -> bool) {
    let config = fixture.load_config();
    let (cluster, client) = (&config.cluster, envelope.get_client());
    let client_key = fixture
        .get_directory()
        .load_client_key(&config, client)
        .unwrap();
    let mut routes = Vec::from_iter(cluster.iter_replicas().map(|id| {
        let key = cluster.get_replica_key(id).unwrap();
        let address = config.replica_addresses[id.to_index()].resolve().unwrap();
        let dialer = Dialer::new(address, Target::Replica { key }, cluster.id, Token(0));
        let secret = client_key.derive_shared_secret(&key).unwrap();
        let mac_key = cluster.derive_mac_key(&secret, client, id);
        (Poll::new().unwrap(), dialer, mac_key)
    }));
    let macs = routes.iter().map(|(.., key)| envelope.compute_mac(key));
    let submission = Submission::new(envelope.clone(), macs.collect());

    let mut events = Events::with_capacity(4);
    wait_until("the replay is ordered", || {
        for (view, (poll, dialer, mac_key)) in (0..).map(View).zip(&mut routes) {
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            events.iter().for_each(|event| dialer.handle_event(event));
            dialer.poll(poll.registry(), Instant::now());
            if let Some(link) = dialer.get_link() {
                let attach = Attach::new(client, RouteId::Direct, mac_key, link.get_id());
                link.queue_message(&ToReplica::Attach(attach)).unwrap();
                let submit = ToReplica::Submit {
                    view,
                    hints: Default::default(),
                    submission: submission.clone(),
                };
                link.queue_message(&submit).unwrap();
                link.flush().unwrap();
            }
        }
        is_ordered()
    });
}

/// An [`AcceptingVerifier`] changes the result of an approval with evidence, so no restarted replica may execute one again.
fn stop_replicas_after_checkpoint(fixture: &mut Fixture) {
    let status = fixture.read_json("status");
    let replicas = status["replicas"].as_array().unwrap().iter();
    let sequence = replicas
        .filter_map(|replica| replica["executed_sequence"].as_u64())
        .max();
    for id in 0..4 {
        wait_until("a later checkpoint is stable", || {
            fixture.run("order sell ACME 1 --price 50");
            fixture.read_json(&format!("data inspect --replica {id}"))["stable_sequence"].as_u64()
                > sequence
        });
    }
    (0..4).for_each(|id| fixture.stop_replica(id));
}

#[tokio::test]
async fn replayed_invalid_envelope_is_no_new_evidence_once_the_original_is_pruned() {
    let fixture = Fixture::create_cluster_with_checkpoints();
    order_invalid_signature(&fixture).await;
    let mut fixture = fixture.start();
    fixture.run("order buy ACME 5 --price 9 --client 2 --receipt receipt");
    wait_until("a quorum holds the evidence", || {
        (0..3).all(|id| !list_invalid_envelopes(&fixture, id).is_empty())
    });
    approve_as_quorum(&fixture, "suspend 1");
    approve_as_quorum(&fixture, "reinstate 1");

    let (sequence, envelope) = list_invalid_envelopes(&fixture, 0).pop().unwrap();
    let stable_sequence = Sequence(trade_past_checkpoint(&fixture, sequence.0));
    stop_replicas_after_checkpoint(&mut fixture);
    let store = open_store(&fixture, ReplicaId(0));
    let report = store.prune(Sequence(u64::MAX)).unwrap().unwrap();
    assert!(report.base_sequence >= stable_sequence);

    let servers = start_accepting_servers(&fixture);
    replay_envelope(&fixture, &envelope, || {
        (0..2).all(|id| {
            let latest = list_invalid_envelopes(&fixture, id).pop();
            latest.is_some_and(|(sequence, _)| sequence > report.base_sequence)
        })
    });
    drop(servers);

    let mut fixture = fixture.start();
    // Firm 1 has not pruned the original.
    fixture.expect_failure("firm approve suspend 1 --firm 1", "was reinstated");
    fixture.expect_failure("firm approve suspend 1 --firm 0", "was reinstated");

    stop_replicas_after_checkpoint(&mut fixture);
    order_invalid_signature(&fixture).await;
    let fixture = fixture.start();
    fixture.run("order buy ACME 5 --price 9 --client 2 --receipt later-receipt");
    wait_until("a new invalid envelope is evidence", || {
        let output = fixture.collect_output("firm approve suspend 1 --firm 0");
        output.status.success()
    });
}
