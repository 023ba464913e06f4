//! The series that `deploy/alerts.yml` relies on.

use std::sync::Arc;
use std::time::Instant;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{Digest, SecretKey};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::consensus::{Equivocation, ProposalHeader};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::signed::Signed;
use kestrel_replica::{MessageFilter, Traffic};

use crate::fixture::{Fixture, REPLICA_COUNT, send_http_request, wait_until};

#[test]
fn series_of_the_alerts_exist_before_any_peer_has_connected() {
    let mut fixture = Fixture::start(|_| ());
    fixture.servers.clear();
    let _server = fixture.start_server(0, |_| ()).unwrap();

    let metrics = send_http_request(&fixture, 0, "/metrics");

    let expected_lines = [
        "kestrel_connected_peers 0\n",
        "kestrel_expected_peers 3\n",
        "kestrel_equivocations_total 0\n",
        "kestrel_is_event_history_incomplete ",
        "kestrel_stage_seconds_bucket{le=\"0.02\",stage=\"sync\"}",
    ];
    for expected in expected_lines {
        assert!(
            metrics.contains(expected),
            "expected {expected:?} in:\n{metrics}"
        );
    }
}

/// Answers each timeout of its replica with evidence that the view's primary has equivocated.
struct LateEvidence {
    cluster: Arc<Cluster>,
    keys: Vec<SecretKey>,
}

impl MessageFilter for LateEvidence {
    fn filter_traffic(&mut self, _: Instant, traffic: Traffic, output: &mut Vec<Traffic>) {
        if let Traffic::ToPeer(peer, PeerMessage::Timeout { timeout, .. }) = &traffic {
            let view = timeout.body.0;
            let primary = self.cluster.get_primary(view);
            let [first, second] = [1, 2].map(|byte| {
                let header = ProposalHeader {
                    view,
                    parent: self.cluster.get_genesis_point(),
                    batch_digest: Digest([byte; 32]),
                };
                Signed::sign(
                    header,
                    &self.cluster,
                    primary,
                    &self.keys[primary.to_index()],
                )
            });
            let evidence = Box::new(Equivocation { first, second });
            output.push(Traffic::FromPeer(
                *peer,
                PeerMessage::Equivocation(evidence),
            ));
        }
        output.push(traffic);
    }
}

#[test]
fn equivocation_is_counted_after_the_view_was_timed_out_for_another_reason() {
    let mut fixture = Fixture::start(|_| ());
    fixture.servers[0] = None;
    let load_key = |id| {
        fixture
            .directory
            .load_replica_key(&fixture.config, ReplicaId(id))
            .unwrap()
    };
    let filter = LateEvidence {
        cluster: fixture.config.cluster.clone(),
        keys: (0..REPLICA_COUNT).map(load_key).collect(),
    };
    let server = fixture
        .start_server(0, |options| options.filter = Some(Box::new(filter)))
        .unwrap();
    wait_until("replica 0 is ready", || {
        send_http_request(&fixture, 0, "/ready").contains("200 OK")
    });

    fixture.servers.truncate(2);

    wait_until("the evidence is counted", || {
        !server
            .encode_metrics()
            .contains("kestrel_equivocations_total 0\n")
    });
    let metrics = server.encode_metrics();
    assert!(
        metrics.contains("kestrel_equivocations_total "),
        "{metrics}"
    );
    assert!(!metrics.contains("reason=\"equivocation\""), "{metrics}");
}
