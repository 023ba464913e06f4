//! `kestrel demo`: a temporary cluster that trades while two of its replicas are killed.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use kestrel_book::{
    ClientOrderId, NewOrder, Operation, OperationResult, Price, Quantity, Side, Symbol,
};
use kestrel_client::{Driver, Endpoints};
use kestrel_config::{ClusterConfig, ClusterDirectory, DevelopmentOptions, find_free_ports};
use kestrel_protocol::client::{Acknowledgement, Command, Event, Path, Tuning};
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, ReplicaId, SessionId};
use kestrel_protocol::request::Outcome;
use rand::Rng;

use super::cluster_init::create_cluster;
use crate::cluster_status::{ClusterStatus, STATUS_TIMEOUT};
use crate::describe::{describe_operation, describe_result};
use crate::output::format_count;
use crate::processes::{POLL_INTERVAL, ReplicaProcesses, StopSignal};

const REPLICA_COUNT: u16 = 7;
const SYMBOL: &str = "ACME";
/// One session sells and the other buys.
const SESSIONS: [(SessionId, Side); 2] = [(SessionId(0), Side::Sell), (SessionId(1), Side::Buy)];
/// 500 orders per second, which seven replicas and the client sustain on two cores.
const ORDER_INTERVAL: Duration = Duration::from_millis(2);
const ORDERS_PER_PHASE: u32 = 1000;
/// Longest wait for the cluster to start, or for any completion.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// Replica N listens on loopback port P + N [default: free ports]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let signal = StopSignal::register()?;
    let root = tempfile::Builder::new().prefix("kestrel-demo-").tempdir();
    let root = root.context("cannot create a temporary directory; set TMPDIR to a writable one")?;
    let directory = ClusterDirectory::new(root.path());
    let base_port = arguments
        .base_port
        .map_or_else(|| find_free_ports(REPLICA_COUNT), Ok)?;
    let options = DevelopmentOptions {
        replica_count: REPLICA_COUNT.into(),
        client_count: 1,
        base_port,
        ..Default::default()
    };
    let config = create_cluster(&directory, &options)?;

    print_line!(
        "Starting {REPLICA_COUNT} replica processes in {}",
        root.path().display()
    )?;
    let processes = ReplicaProcesses::start(&directory, config.cluster.iter_replicas())?;
    let mut driver = Driver::new(Endpoints::from_config(&config))?;
    let key = Arc::new(directory.load_client_key(&config, ClientId(0))?);
    let client_index = driver.add_client(ClientId(0), key, Tuning::default());
    let mut demo = Demo {
        config,
        processes,
        driver,
        client_index,
        signal,
        order_count: 0,
        unmatched_quantity: 0,
    };
    demo.run_script()?;
    drop(demo);
    root.close()
        .context("cannot remove the temporary directory")?;
    print_line!(
        "Stopped the replicas and removed their directory. Next: kestrel cluster init --help"
    )
}

struct Demo {
    config: ClusterConfig,
    processes: ReplicaProcesses,
    driver: Driver,
    client_index: usize,
    signal: StopSignal,
    order_count: u64,
    /// The quantity that the completed results leave in the book.
    unmatched_quantity: u64,
}

/// One completed request.
struct Sample {
    /// From the scheduled send time.
    latency: Duration,
    path: Path,
    result: OperationResult,
}

impl Demo {
    fn run_script(&mut self) -> anyhow::Result<()> {
        self.wait_for_primary(REPLICA_COUNT.into())?;
        self.open_sessions()?;
        print_line!("\nA first trade:")?;
        for (index, (quantity, price)) in [(100, "100.00"), (40, "100.25")].into_iter().enumerate()
        {
            let order = self.create_order(index, price.parse()?, Quantity(quantity))?;
            let samples = self.execute_requests(&[order], None)?;
            print_line!(
                "  {} {}",
                describe_operation(&order.1),
                describe_result(&samples[0].result)
            )?;
        }

        print_line!(
            "\nEach phase sends {ORDERS_PER_PHASE} orders, one per {ORDER_INTERVAL:?}, signed and synced to disk.\n"
        )?;
        print_line!(
            "{:<30}{:>10}{:>11}{:>13}{:>10}{:>10}{:>10}",
            "PHASE",
            "COMPLETED",
            "FAST PATH",
            "COMMIT PATH",
            "P50 MS",
            "P99 MS",
            "MAX MS"
        )?;
        self.run_phase("all seven healthy", None)?;
        let backup = ReplicaId(
            (self.wait_for_primary(REPLICA_COUNT.into())?.0 + REPLICA_COUNT - 1) % REPLICA_COUNT,
        );
        self.run_phase(&format!("backup killed (replica {backup})"), Some(backup))?;
        let primary = self.wait_for_primary(usize::from(REPLICA_COUNT) - 1)?;
        self.run_phase(
            &format!("primary killed (replica {primary})"),
            Some(primary),
        )?;

        let successor = self.wait_for_primary(usize::from(REPLICA_COUNT) - 2)?;
        print_line!(
            "\nThe fast path needs all seven replies, and the commit path five. Replica {successor} is now the primary."
        )?;
        self.check_book()
    }

    /// Fails after a signal, or if a replica has stopped by itself.
    fn check_processes(&mut self) -> anyhow::Result<()> {
        ensure!(!self.signal.is_received(), "interrupted by a signal");
        self.processes
            .collect_exits()
            .first()
            .map_or(Ok(()), |exit| bail!(self.processes.describe_exit(exit)))
    }

    /// Waits until `active_count` replicas are active under a running primary, and returns that primary.
    fn wait_for_primary(&mut self, active_count: usize) -> anyhow::Result<ReplicaId> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        loop {
            self.check_processes()?;
            let status = ClusterStatus::query_replicas(&self.config, STATUS_TIMEOUT);
            let primary = status
                .primary
                .filter(|primary| status.replicas[primary.to_index()].is_ok());
            if let Some(primary) = primary.filter(|_| status.count_active() >= active_count) {
                return Ok(primary);
            }
            ensure!(
                Instant::now() < deadline,
                "after {STEP_TIMEOUT:?}, {}",
                status.describe_quorum()
            );
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn open_sessions(&mut self) -> anyhow::Result<()> {
        for (session, _) in SESSIONS {
            self.driver
                .get_client(self.client_index)
                .open_session(session, Acknowledgement::OnDelivery);
        }
        let deadline = Instant::now() + STEP_TIMEOUT;
        let mut opened_count = 0;
        while opened_count < SESSIONS.len() {
            self.check_processes()?;
            ensure!(
                Instant::now() < deadline,
                "the sessions did not open within {STEP_TIMEOUT:?}"
            );
            self.driver.poll(POLL_INTERVAL, |_, event| {
                opened_count += usize::from(matches!(event, Event::Opened { .. }))
            })?;
        }
        Ok(())
    }

    fn create_order(
        &mut self,
        index: usize,
        price: Price,
        quantity: Quantity,
    ) -> anyhow::Result<(SessionId, Operation)> {
        let (session, side) = SESSIONS[index % SESSIONS.len()];
        self.order_count += 1;
        self.unmatched_quantity += quantity.0;
        let order = NewOrder::new(
            ClientOrderId(self.order_count),
            SYMBOL.parse()?,
            side,
            Some(price),
            quantity,
        );
        Ok((session, Operation::New(order)))
    }

    /// Sends random orders around one price. `replica_to_kill` is killed while the first of them is in flight.
    fn run_phase(&mut self, title: &str, replica_to_kill: Option<ReplicaId>) -> anyhow::Result<()> {
        let mut random = rand::rngs::OsRng;
        let create_order = |index| {
            let price = Price(100 * Price::SCALE + random.gen_range(0..10) * Price::SCALE / 100);
            self.create_order(index as usize, price, Quantity(random.gen_range(1..=100)))
        };
        let orders = (0..ORDERS_PER_PHASE)
            .map(create_order)
            .collect::<anyhow::Result<Vec<_>>>()?;
        let mut samples = self.execute_requests(&orders, replica_to_kill)?;
        samples.sort_unstable_by_key(|sample| sample.latency);
        let fast_count = samples
            .iter()
            .filter(|sample| sample.path == Path::Fast)
            .count();
        let (count, commit_count) = (samples.len(), samples.len() - fast_count);
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            samples[(count * percent).div_ceil(100) - 1]
                .latency
                .as_secs_f64()
                * 1e3
        });
        print_line!(
            "{title:<30}{count:>10}{fast_count:>11}{commit_count:>13}{p50:>10.2}{p99:>10.2}{max:>10.2}"
        )
    }

    /// Sends `requests` on a fixed schedule, and returns their samples in order of completion.
    fn execute_requests(
        &mut self,
        requests: &[(SessionId, Operation)],
        mut replica_to_kill: Option<ReplicaId>,
    ) -> anyhow::Result<Vec<Sample>> {
        let start = Instant::now();
        let get_send_time = |index: usize| start + ORDER_INTERVAL * index as u32;
        let (mut sent_count, mut samples) = (0, Vec::new());
        while samples.len() < requests.len() {
            self.check_processes()?;
            ensure!(
                get_send_time(samples.len()).elapsed() < STEP_TIMEOUT,
                "no completion within {STEP_TIMEOUT:?}"
            );
            while sent_count < requests.len() && get_send_time(sent_count) <= Instant::now() {
                let (session, operation) = &requests[sent_count];
                let operation = &codec::encode(operation);
                let command = Command {
                    operation,
                    token: sent_count as u64,
                    options: Default::default(),
                };
                self.driver
                    .get_client(self.client_index)
                    .submit(*session, command)?;
                sent_count += 1;
            }
            let next_send_delay =
                get_send_time(sent_count).saturating_duration_since(Instant::now());
            let timeout = if sent_count < requests.len() {
                next_send_delay
            } else {
                POLL_INTERVAL
            };
            self.driver.poll(timeout, |_, event| {
                if let Event::Completed(completion) = event {
                    let (latency, path) = (
                        get_send_time(completion.token as usize).elapsed(),
                        completion.path,
                    );
                    samples.push(decode_result(completion.outcome).map(|result| Sample {
                        latency,
                        path,
                        result,
                    }));
                }
            })?;
            if let Some(replica_to_kill) = replica_to_kill.take() {
                self.processes.kill_replica(replica_to_kill);
            }
        }
        let samples = samples.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
        let filled_quantity: u64 = samples
            .iter()
            .map(|sample| sample.result.get_quantities().filled_quantity.0)
            .sum();
        // Each fill consumes its quantity from two orders.
        self.unmatched_quantity = self.unmatched_quantity.wrapping_sub(2 * filled_quantity);
        Ok(samples)
    }

    /// Compares the book with the results. A lost or repeated order would make them differ.
    fn check_book(&mut self) -> anyhow::Result<()> {
        let symbol: Symbol = SYMBOL.parse()?;
        let read = (
            SESSIONS[0].0,
            Operation::GetDepth {
                symbol,
                bids_below: None,
                asks_above: None,
            },
        );
        let OperationResult::Depth(depth) = self.execute_requests(&[read], None)?.remove(0).result
        else {
            bail!("the read of {symbol} returned no depth");
        };
        let resting_quantity: u128 = depth
            .bids
            .iter()
            .chain(&depth.asks)
            .map(|level| level.quantity)
            .sum();
        let expected = u128::from(self.unmatched_quantity);
        ensure!(
            resting_quantity == expected,
            "the book holds {resting_quantity} units; expected {expected}"
        );
        let orders = format_count(self.order_count, "order");
        print_line!(
            "All {orders} completed, and the book holds exactly the quantity that their results imply."
        )
    }
}

fn decode_result(outcome: Outcome<'_>) -> anyhow::Result<OperationResult> {
    let Outcome::Executed { result, .. } = outcome else {
        bail!("a request ended as {outcome:?}")
    };
    let result: OperationResult = codec::decode(result)?;
    ensure!(
        result.is_accepted(),
        "a request was {}",
        describe_result(&result)
    );
    Ok(result)
}
