//! What a replica reports about its own machine, and about signatures in the final history.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use kestrel_book::Side;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{SecretKey, SignatureCheck, Verifier};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::status::{Impairment, ReplicaState};
use kestrel_replica::{MachineFaults, MessageFilter, Traffic};

use crate::client_links::RawClient;
use crate::durability::SyncBarrier;
use crate::fixture::{Fixture, send_http_request, send_order, wait_until};

const IMPAIRED: u16 = 3;

/// Requires that only replica [`IMPAIRED`] names `impairment`, until `repair` has run.
async fn check_report(fixture: &Fixture, impairment: Impairment, repair: impl FnOnce()) {
    let (_client, session) = fixture.open_session().await;
    send_order(&session, Side::Sell).await;
    let get_status = || fixture.get_server(IMPAIRED).get_status();
    wait_until("the status names the impairment", || {
        get_status().impairment == Some(impairment)
    });
    assert_eq!(get_status().state, ReplicaState::Impaired);

    let readiness = send_http_request(fixture, IMPAIRED, "/ready");
    assert!(
        readiness.contains("503") && readiness.contains(&impairment.to_string()),
        "{readiness}"
    );
    let series = format!(
        "kestrel_impairment{{cause=\"{}\"}}",
        <&str>::from(impairment)
    );
    assert!(send_http_request(fixture, IMPAIRED, "/metrics").contains(&format!("{series} 1")));
    assert!(send_http_request(fixture, 0, "/metrics").contains(&format!("{series} 0")));

    repair();
    wait_until("the replica is ready", || {
        send_http_request(fixture, IMPAIRED, "/ready").contains("200 OK")
    });
    assert!(send_http_request(fixture, IMPAIRED, "/metrics").contains(&format!("{series} 0")));
}

#[tokio::test]
async fn status_readiness_and_metric_name_a_wrong_clock() {
    let faults = Arc::new(MachineFaults::default());
    faults.clock_offset_us.store(5_000_000, Ordering::Relaxed);
    let fixture = Fixture::start(|options| {
        if options.id == ReplicaId(IMPAIRED) {
            options.machine_faults = Arc::clone(&faults);
        }
    });
    check_report(&fixture, Impairment::WrongClock, || {
        faults.clock_offset_us.store(0, Ordering::Relaxed)
    })
    .await;
}

#[tokio::test]
async fn status_readiness_and_metric_name_a_hung_disk() {
    let barrier = Arc::new(SyncBarrier::default());
    let fixture = Fixture::start(|options| {
        if options.id == ReplicaId(IMPAIRED) {
            options.disk = barrier.wrap_disk(Arc::clone(&options.disk));
        }
    });
    let closed_barrier = barrier.close();
    check_report(&fixture, Impairment::HungDisk, || drop(closed_barrier)).await;
}

/// Blocks its replica's node while the test holds the lock.
struct BlockingFilter(Arc<Mutex<()>>);

impl MessageFilter for BlockingFilter {
    fn filter_traffic(&mut self, _: Instant, traffic: Traffic, output: &mut Vec<Traffic>) {
        drop(self.0.lock());
        output.push(traffic);
    }
}

#[test]
fn status_readiness_and_metric_name_a_hung_node() {
    let lock = Arc::new(Mutex::new(()));
    let fixture = Fixture::start(|options| {
        if options.id == ReplicaId(IMPAIRED) {
            options.filter = Some(Box::new(BlockingFilter(Arc::clone(&lock))));
        }
    });
    let is_ready = || send_http_request(&fixture, IMPAIRED, "/ready").contains("200 OK");
    wait_until("the replica is ready", is_ready);

    let guard = lock.lock();
    wait_until("the replica is impaired", || {
        fixture.get_server(IMPAIRED).get_status().state == ReplicaState::Impaired
    });
    assert!(!is_ready());
    let metrics = send_http_request(&fixture, IMPAIRED, "/metrics");
    assert!(metrics.contains("kestrel_impairment{cause=\"hung_node\"} 1"));

    drop(guard);
    wait_until("the replica is ready again", is_ready);
}

/// Makes its replica order an invalid signature when it is the primary.
struct AcceptingVerifier;

impl Verifier for AcceptingVerifier {
    fn verify_all(&self, _: &[SignatureCheck<'_>]) -> bool {
        true
    }
}

/// Replica 1 and client 1 belong to one firm. The backups accept the envelope on its MACs.
#[tokio::test]
async fn sample_finds_an_invalid_signature_that_a_primary_has_ordered_for_its_own_client() {
    let fixture = Fixture::start(|options| {
        options.timing.rotation_interval = Duration::from_millis(400);
        if options.id == ReplicaId(1) {
            let cluster =
                Cluster::new(options.cluster.genesis.clone(), Arc::new(AcceptingVerifier));
            options.cluster = Arc::new(cluster.unwrap());
        }
    });
    let (_client, session) = fixture.open_session().await;
    send_order(&session, Side::Sell).await;
    let has_series =
        |id: u16, series: &str| fixture.get_server(id).encode_metrics().contains(series);
    wait_until("valid signatures have been sampled", || {
        !has_series(0, "kestrel_sampled_signatures_total 0")
    });
    assert!(!has_series(0, "kestrel_invalid_signatures_total{"));

    let mut client = RawClient::connect(&fixture);
    client.attach();
    let submit = client.create_submit(&SecretKey::from_seed(&[1; 32]));
    wait_until("every correct replica names the firm", || {
        client.send_now(&submit);
        [0, 2, 3]
            .into_iter()
            .all(|id| has_series(id, "kestrel_invalid_signatures_total{firm=\"1\"}"))
    });
}
