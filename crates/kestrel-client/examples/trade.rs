//! Resumes a session, rests an order, replaces it, cancels it, and checks the cancel's receipt.
//!
//! ```text
//! kestrel cluster init --dir demo && kestrel cluster up --dir demo &
//! cargo run --release -p kestrel-client --example trade -- demo
//! ```

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use kestrel_book::{ClientOrderId, NewOrder, Operation, Quantity, Replacement, Side};
use kestrel_client::{
    Acknowledgement, Client, ClientId, Endpoints, Error, Options, RequestOptions, SessionId,
};
use kestrel_config::ClusterDirectory;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let directory = ClusterDirectory::new(
        std::env::args_os()
            .nth(1)
            .context("usage: trade CLUSTER_DIRECTORY")?,
    );
    let config = directory.load_config()?;
    let key = Arc::new(directory.load_client_key(&config, ClientId(0))?);
    let client = Client::connect(
        Endpoints::from_config(&config),
        ClientId(0),
        key,
        Options::default(),
    )?;

    let session = client
        .open_session(SessionId(7), Acknowledgement::OnDelivery)
        .await?;
    for response in session.get_recovered() {
        println!(
            "request {} of an earlier run: {:?}",
            response.number,
            response.get_order_result()
        );
    }

    // Request numbers never repeat in a session, so they make unique client order ids.
    let first_id = session.get_next_number().0;
    let [order_id, replace_id, cancel_id] =
        [0, 1, 2].map(|offset| ClientOrderId(first_id + offset));
    let order = NewOrder::new(
        order_id,
        "ACME".parse()?,
        Side::Buy,
        Some("99.50".parse()?),
        Quantity(100),
    );
    let replacement = Replacement {
        client_order_id: replace_id,
        original_client_order_id: order_id,
        price: "99.75".parse()?,
        quantity: Quantity(80),
        includes_fills: false,
    };
    let cancel = Operation::Cancel {
        client_order_id: cancel_id,
        original_client_order_id: replace_id,
    };

    // All three are in flight at once, and execute in this order.
    let requests = [
        session.submit(&Operation::New(order))?,
        session.submit(&Operation::Replace(replacement))?,
        session.submit_with(
            &cancel,
            RequestOptions {
                needs_receipt: true,
                ..RequestOptions::default()
            },
        )?,
    ];
    for mut pending in requests {
        let response = pending.wait(Duration::from_secs(10)).await?;
        match response.get_order_result() {
            Ok(quantities) => println!("request {}: {quantities:?}", response.number),
            Err(Error::Rejected(reason)) => {
                println!("request {} was rejected: {reason}", response.number)
            }
            Err(error) => return Err(error.into()),
        }
        if let Some(receipt) = &response.receipt {
            println!(
                "its receipt names batch {}",
                receipt.verify(&config.cluster)?.statement.point.sequence
            );
        }
    }
    client.close().await;
    Ok(())
}
