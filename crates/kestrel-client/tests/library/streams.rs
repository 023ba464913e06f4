//! Subscriptions and the depth feed.

use std::sync::Arc;

use kestrel_book::{ClientOrderId, NewOrder, Operation, Price, Quantity, Side};
use kestrel_client::{
    Client, ClientId, Cursor, DepthFeed, Endpoints, Options, Start, StreamError, Topic,
};
use tokio::time::timeout;

use crate::fixture::{Fixture, TIMEOUT};

#[tokio::test]
async fn depth_feed_shows_no_part_of_a_sweep() {
    const LEVEL_COUNT: u64 = 10_000;
    let fixture = Fixture::start(|_| {});
    let (_client, session) = fixture.open_session().await;
    let symbol = "ACME".parse().unwrap();
    let create_order = |id, side, quantity| {
        Operation::New(NewOrder::new(
            ClientOrderId(id),
            symbol,
            side,
            Some(Price(id as _)),
            Quantity(quantity),
        ))
    };
    for id in 1..=LEVEL_COUNT {
        session
            .submit(&create_order(id, Side::Sell, 1))
            .unwrap()
            .discard();
    }
    let mut feed = DepthFeed::join(&session, symbol).await.unwrap();
    assert_eq!(feed.list_levels(Side::Sell).len() as u64, LEVEL_COUNT);

    session
        .execute(&create_order(LEVEL_COUNT + 1, Side::Buy, LEVEL_COUNT))
        .await
        .unwrap();
    timeout(TIMEOUT, feed.next()).await.unwrap().unwrap();

    assert_eq!(feed.list_levels(Side::Sell).len(), 0);
}

#[tokio::test]
async fn resumed_stream_reports_replicas_of_another_cluster() {
    let (fixture, other) = (Fixture::start(|_| {}), Fixture::start(|_| {}));
    let endpoints = Endpoints {
        replicas: other.config.replica_addresses.clone(),
        ..Endpoints::from_config(&fixture.config)
    };
    let key = fixture
        .directory
        .load_client_key(&fixture.config, ClientId(0));
    let client = Client::connect(
        endpoints,
        ClientId(0),
        Arc::new(key.unwrap()),
        Options::default(),
    )
    .unwrap();
    let mut stream = client
        .subscribe(Topic::Private, Start::At(Cursor::GENESIS))
        .await
        .unwrap();

    let result = timeout(TIMEOUT, stream.next()).await.unwrap();

    assert!(
        matches!(result, Err(StreamError::Mismatch(_))),
        "{result:?}"
    );
}
