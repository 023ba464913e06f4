//! The Rust side of the Python client's benchmark. For each number on standard input, it executes that many orders, one
//! at a time, and prints their latencies in nanoseconds.
//!
//! ```text
//! echo 100 | cargo run --release -p kestrel-client --example latency -- demo
//! ```

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use kestrel_book::{ClientOrderId, NewOrder, Operation, Price, Quantity, Side, TimeInForce};
use kestrel_client::{Acknowledgement, Client, ClientId, Endpoints, Options, Session, SessionId};
use kestrel_config::ClusterDirectory;

const CLIENT_ID: ClientId = ClientId(0);
const USAGE: &str = "usage: latency CLUSTER_DIRECTORY";

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let directory = ClusterDirectory::new(std::env::args().nth(1).context(USAGE)?);
    let config = directory.load_config()?;
    let key = Arc::new(directory.load_client_key(&config, CLIENT_ID)?);
    let endpoints = Endpoints::from_config(&config);
    let client = Client::connect(endpoints, CLIENT_ID, key, Options::default())?;
    let session = client
        .open_session(SessionId(9), Acknowledgement::OnDelivery)
        .await?;

    for line in std::io::stdin().lines() {
        let latencies = measure_latencies(&session, line?.trim().parse()?).await?;
        println!("{latencies:?}");
    }
    client.close().await;
    Ok(())
}

async fn measure_latencies(session: &Session, order_count: u64) -> anyhow::Result<Vec<u128>> {
    let symbol = "LATENCY".parse()?;
    let mut latencies = Vec::new();
    for id in (1..=order_count).map(ClientOrderId) {
        let start_time = Instant::now();
        let order = NewOrder {
            time_in_force: TimeInForce::Ioc,
            ..NewOrder::new(id, symbol, Side::Buy, Some(Price(10_000)), Quantity(1))
        };
        let response = session.execute(&Operation::New(order)).await?;
        let quantities = response.get_order_result()?;
        latencies.push(start_time.elapsed().as_nanos());
        ensure!(
            quantities.canceled_quantity == Quantity(1),
            "order {id} traded"
        );
    }
    Ok(latencies)
}
