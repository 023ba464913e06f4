//! `kestrel-lab bench-fills`: the time from a taker's scheduled send until the resting order's owner has its fill.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use kestrel_book::{
    ClientOrderId, Event, EventKind, NewOrder, Operation, Price, Quantity, Side, Symbol,
    TimeInForce,
};
use kestrel_client::{
    Acknowledgement, Client, ClientId, Endpoints, EventStream, Options, Session, SessionId, Start,
    Topic,
};
use kestrel_config::ClusterDirectory;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use crate::bench::parse_positive;

/// Far from the sessions of `bench` and of `kestrel order`.
const PROBE_SESSION: SessionId = SessionId(2_000_000_000);
const PROBE_PRICE: Price = Price(Price::SCALE);
/// Longest wait for one completion or one stream update.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);

/// Rests one order of the first client key, and fills it piece by piece from the last. Run it beside `bench`.
///
/// It fails unless the owner's stream delivers every fill once and in order.
#[derive(Clone, Debug, clap::Args)]
pub struct FillBenchArguments {
    /// The cluster directory, with cluster.toml and the client keys
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Fills per second, evenly spaced
    #[arg(long, default_value_t = 500.0, value_parser = parse_positive)]
    rate: f64,
    #[arg(long, default_value_t = 10.0, value_parser = parse_positive)]
    seconds: f64,
    /// A symbol that nothing else trades
    #[arg(long, default_value = "PROBE")]
    symbol: Symbol,
}

pub fn run_command(arguments: FillBenchArguments) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()?
        .block_on(measure_fills(arguments))
}

async fn open_probe_session(
    directory: &ClusterDirectory,
    is_first_client: bool,
) -> anyhow::Result<(Client, Session)> {
    let config = directory.load_config()?;
    let clients = &config.cluster.genesis.clients;
    ensure!(
        clients.len() >= 2,
        "cluster.toml has fewer than two clients"
    );
    let id: ClientId = clients[if is_first_client {
        0
    } else {
        clients.len() - 1
    }]
    .id;
    let key = Arc::new(directory.load_client_key(&config, id)?);
    let client = Client::connect(Endpoints::from_config(&config), id, key, Options::default())?;
    let session = client
        .open_session(PROBE_SESSION, Acknowledgement::OnDelivery)
        .await?;
    Ok((client, session))
}

async fn measure_fills(arguments: FillBenchArguments) -> anyhow::Result<()> {
    let directory = ClusterDirectory::new(&arguments.directory);
    let (owner, owner_session) = open_probe_session(&directory, true).await?;
    let (_, taker_session) = open_probe_session(&directory, false).await?;
    let fill_count = (arguments.rate * arguments.seconds).ceil() as u64;
    let stream = owner.subscribe(Topic::Private, Start::Latest).await?;
    let maker_id = ClientOrderId(owner_session.get_next_number().0);
    let maker = NewOrder::new(
        maker_id,
        arguments.symbol,
        Side::Sell,
        Some(PROBE_PRICE),
        Quantity(fill_count),
    );
    owner_session
        .execute(&Operation::New(maker))
        .await?
        .get_order_result()?;

    let start_time = Instant::now();
    let get_send_time =
        move |index: u64| start_time + Duration::from_secs_f64(index as f64 / arguments.rate);
    let taker = NewOrder {
        side: Side::Buy,
        quantity: Quantity(1),
        time_in_force: TimeInForce::Ioc,
        ..maker
    };
    let (pending_sender, mut pending_receiver) = mpsc::unbounded_channel();
    // Tokio's timer has a resolution of 1 ms, so a thread keeps the schedule.
    std::thread::spawn(move || {
        (0..fill_count).try_for_each(|index| {
            std::thread::sleep(get_send_time(index).saturating_duration_since(Instant::now()));
            pending_sender
                .send((index, taker_session.submit(&Operation::New(taker))))
                .ok()
        })
    });
    let receive_completions = async {
        let mut latencies = Vec::new();
        while let Some((index, pending)) = pending_receiver.recv().await {
            pending?.wait(STEP_TIMEOUT).await?.get_order_result()?;
            latencies.push(get_send_time(index).elapsed());
        }
        Ok(latencies)
    };
    let (completions, fills) = tokio::try_join!(
        receive_completions,
        receive_fills(stream, maker, get_send_time)
    )?;
    let (completion_us, fill_us) = (summarize_latencies(completions), summarize_latencies(fills));
    println!(
        "{}",
        serde_json::json!({"fill_count": fill_count, "completion_us": completion_us, "fill_us": fill_us})
    );
    Ok(())
}

/// Returns the latency of each fill of `maker`.
async fn receive_fills(
    mut stream: EventStream,
    maker: NewOrder,
    get_send_time: impl Fn(u64) -> Instant,
) -> anyhow::Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    while (latencies.len() as u64) < maker.quantity.0 {
        let index = latencies.len() as u64;
        let update = timeout(STEP_TIMEOUT, stream.next())
            .await
            .context("the stream has stalled")??;
        ensure!(
            get_send_time(index).elapsed() < 2 * STEP_TIMEOUT,
            "fill {index} has not arrived"
        );
        for event in update.events {
            let EventKind::Execution(execution) = event.decode::<Event>()?.kind else {
                continue;
            };
            if (execution.session, execution.client_order_id)
                == (PROBE_SESSION, maker.client_order_id)
            {
                latencies.push(get_send_time(latencies.len() as u64).elapsed());
                let (actual, expected) = (execution.cumulative_quantity.0, latencies.len() as u64);
                ensure!(
                    actual == expected,
                    "fill {expected} has the cumulative quantity {actual}"
                );
            }
        }
    }
    Ok(latencies)
}

fn summarize_latencies(mut latencies: Vec<Duration>) -> serde_json::Value {
    latencies.sort_unstable();
    let get_quantile = |quantile: f64| {
        latencies[((latencies.len() - 1) as f64 * quantile) as usize].as_micros() as u64
    };
    serde_json::json!({"p50": get_quantile(0.5), "p99": get_quantile(0.99), "p999": get_quantile(0.999), "max": get_quantile(1.0)})
}
