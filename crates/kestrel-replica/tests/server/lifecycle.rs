//! Starting, serving, failing and stopping.

use std::time::Instant;

use kestrel_book::{Quantity, Side};
use kestrel_client::Path;
use kestrel_protocol::ids::{Position, ReplicaId};
use kestrel_replica::{MessageFilter, ServerError, Traffic};

use crate::fixture::{Fixture, REPLICA_COUNT, send_http_request, send_order, wait_until};

#[tokio::test]
async fn completed_order_survives_a_restart_of_every_replica() {
    let mut fixture = Fixture::start(|_| ());
    let (_client, session) = fixture.open_session().await;
    assert_eq!(
        send_order(&session, Side::Sell).await.position,
        Some(Position(0))
    );
    fixture
        .servers
        .drain(..)
        .flatten()
        .for_each(|server| server.stop().unwrap());
    fixture.servers = (0..REPLICA_COUNT)
        .map(|id| Some(fixture.start_server(id, |_| ()).unwrap()))
        .collect();
    let response = send_order(&session, Side::Buy).await;
    assert_eq!(response.position, Some(Position(1)));
    assert_eq!(
        response.get_order_result().unwrap().filled_quantity,
        Quantity(10)
    );
}

#[tokio::test]
async fn service_continues_after_the_primary_stops() {
    let mut fixture = Fixture::start(|_| ());
    let (_client, session) = fixture.open_session().await;
    send_order(&session, Side::Sell).await;
    let primary = fixture.get_server(0).get_status().primary;
    fixture.servers[primary.to_index()] = None;
    let response = send_order(&session, Side::Buy).await;
    assert_eq!(
        (response.position, response.path),
        (Some(Position(1)), Some(Path::Commit))
    );
}

#[tokio::test]
async fn filter_that_drops_replies_forces_the_commit_path() {
    struct DropReplies;
    impl MessageFilter for DropReplies {
        fn filter_traffic(&mut self, _: Instant, traffic: Traffic, output: &mut Vec<Traffic>) {
            output
                .extend(Some(traffic).filter(|traffic| !matches!(traffic, Traffic::ToClient(..))));
        }
    }
    let fixture = Fixture::start(|options| {
        if options.id == ReplicaId(0) {
            options.filter = Some(Box::new(DropReplies));
        }
    });
    let (_client, session) = fixture.open_session().await;
    for _ in 0..10 {
        assert_eq!(
            send_order(&session, Side::Sell).await.path,
            Some(Path::Commit)
        );
    }
}

#[test]
fn second_server_on_one_data_directory_is_refused() {
    let fixture = Fixture::start(|_| ());
    assert!(matches!(
        fixture.start_server(0, |_| ()),
        Err(ServerError::Storage(_))
    ));
    assert!(!fixture.get_server(0).is_stopping());
}

#[test]
fn full_disk_stops_the_replica_with_its_cause() {
    let mut fixture = Fixture::start(|_| ());
    fixture.servers[0] = None;
    let result = fixture
        .start_server(0, |options| options.storage.free_bytes_min = u64::MAX)
        .and_then(|server| server.wait());
    assert!(
        matches!(&result, Err(ServerError::Storage(error)) if error.to_string().contains("free")),
        "{result:?}"
    );
}

#[test]
fn readiness_and_metrics_follow_the_replica_state() {
    let mut fixture = Fixture::start(|_| ());
    wait_until("replica 0 is ready", || {
        send_http_request(&fixture, 0, "/ready").contains("200 OK")
    });
    wait_until("all peers are connected", || {
        send_http_request(&fixture, 0, "/metrics").contains("kestrel_connected_peers 3")
    });
    fixture.servers = vec![];
    fixture
        .servers
        .push(Some(fixture.start_server(0, |_| ()).unwrap()));
    assert!(send_http_request(&fixture, 0, "/ready").contains("503"));
}
