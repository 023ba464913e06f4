//! Replays order flow on several reference books in parallel, each with its own symbols.
//!
//! Symbols interact only through client order ids, which are unique per session, and through the limits and quotas on
//! orders, levels and symbols, and through the shares of work. The replay stops with [`NotSeparable`] before any result could differ from that of one book.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;

use foldhash::HashMap;
use kestrel_book::{
    BookConfiguration, ClientOrderId, Operation, OperationResult, Request, Schedule, Symbol,
};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ClientId, ReplicaId, SessionId};
use kestrel_protocol::quota::{QuotaHolder, Quotas};

use super::final_order::FinalOrder;
use super::registry::RequestDecision;
use super::sessions::{AdmittedRequest, BookEffect, Execution, SessionRules, Step, create_book};
use super::work::{Classification, WorkRules};
use crate::reference_book::ReferenceBook;

/// More partitions gain nothing, because the busiest symbol of the reference flow has a fifth of the requests.
pub(super) const PARTITION_COUNT_MAX: usize = 16;
const CHUNK_LENGTH: usize = 1 << 14;
const QUEUED_CHUNKS_MAX: usize = 8;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the results of one symbol can depend on another")]
pub(super) struct NotSeparable;

type Chunk = Result<Vec<AdmittedRequest>, NotSeparable>;

/// Requests, and the partition of each.
type RoutedChunk = Arc<(Vec<AdmittedRequest>, Vec<u8>)>;

struct Router {
    partition_count: usize,
    /// Symbols that are yet to be listed, at least.
    symbol_capacity: usize,
    /// The partitions do not follow batch time, so they need a venue that never closes.
    is_always_open: bool,
    symbols: HashMap<Symbol, u8>,
    /// Every resting order. Filled and replaced orders stay, because the router sees no results.
    orders: HashMap<(ClientId, SessionId, ClientOrderId), u8>,
}

impl Router {
    fn route_request(&mut self, request: &AdmittedRequest) -> Result<u8, NotSeparable> {
        let to_key = |id| (request.context.client, request.context.session, id);
        // Every partition gives the same result for a malformed operation or an unknown order.
        let operation = match request.request {
            None => return Ok(0),
            Some(Request::Basic(operation)) => operation,
            Some(Request::Extended(_)) => return Err(NotSeparable),
        };
        let (id, partition) = match operation {
            Operation::Cancel {
                original_client_order_id: id,
                ..
            } => {
                return Ok(self.orders.remove(&to_key(id)).unwrap_or(0));
            }
            Operation::Replace(replacement) => {
                match self
                    .orders
                    .get(&to_key(replacement.original_client_order_id))
                {
                    Some(partition) => (replacement.client_order_id, *partition),
                    None => return Ok(0),
                }
            }
            Operation::New(order) if self.is_always_open && !order.time_in_force.has_expiry() => {
                let next_partition = (self.symbols.len() % self.partition_count) as u8;
                (
                    order.client_order_id,
                    *self.symbols.entry(order.symbol).or_insert(next_partition),
                )
            }
            _ => return Err(NotSeparable),
        };
        let is_id_elsewhere = self
            .orders
            .insert(to_key(id), partition)
            .is_some_and(|other| other != partition);
        if is_id_elsewhere || self.symbols.len() > self.symbol_capacity {
            Err(NotSeparable)
        } else {
            Ok(partition)
        }
    }

    fn route_chunk(&mut self, chunk: Chunk) -> Result<RoutedChunk, NotSeparable> {
        let requests = chunk?;
        let partitions = requests
            .iter()
            .map(|request| self.route_request(request))
            .collect::<Result<_, _>>()?;
        Ok(Arc::new((requests, partitions)))
    }
}

pub(super) struct PartitionedBook {
    router: Router,
    books: Vec<ReferenceBook>,
    /// Below this total of resting orders, neither the book's limit nor a client's refuses an order.
    order_capacity: usize,
    /// Below this many resting orders, no quota on orders or levels refuses an order of a firm.
    firm_order_capacity: u64,
    firm_count: usize,
    work_rules: WorkRules,
}

/// Freeing millions of orders takes seconds on one thread.
impl Drop for PartitionedBook {
    fn drop(&mut self) {
        thread::scope(|scope| {
            self.books
                .drain(..)
                .for_each(|book| drop(scope.spawn(move || drop(book))))
        });
    }
}

/// One partition's results of one chunk, and each firm's number of resting orders afterwards.
type PartitionOutput = (Vec<PartitionResult>, Vec<u64>);

struct PartitionResult {
    class: Classification,
    result: OperationResult,
    work_units: u64,
}

fn count_firm_orders(book: &ReferenceBook, firm_count: usize) -> Vec<u64> {
    let holders = (0..firm_count as u16).map(|firm| QuotaHolder::Firm(ReplicaId(firm)));
    Vec::from_iter(holders.map(|holder| book.get_usage(holder).resting_orders))
}

impl PartitionedBook {
    pub fn new(
        cluster: &Cluster,
        configuration: &BookConfiguration,
        partition_count: usize,
    ) -> Self {
        let quotas =
            (cluster.genesis.quotas).unwrap_or(Quotas::get_upgrade_defaults(&cluster.genesis));
        // Past half of `symbols_max`, whether a reference price is kept depends on the other symbols.
        let may_drop_references = configuration.accepts_any_symbol
            && (configuration.market.as_ref())
                .is_some_and(|rules| rules.symbols.band_basis_points > 0);
        let symbol_capacity = (configuration.symbols_max as usize
            / if may_drop_references { 2 } else { 1 })
        .saturating_sub(configuration.symbols.len())
        .min(quotas.symbols as usize);
        Self {
            router: Router {
                partition_count,
                symbol_capacity,
                is_always_open: (configuration.market.as_ref()).is_none_or(|rules| {
                    rules.holidays.is_empty() && rules.schedule == Schedule::default()
                }),
                symbols: HashMap::default(),
                orders: HashMap::default(),
            },
            books: vec![create_book(cluster, configuration.clone()); partition_count],
            firm_order_capacity: quotas.resting_orders.min(quotas.price_levels),
            firm_count: cluster.get_replica_count(),
            work_rules: WorkRules::default(),
            order_capacity: configuration
                .orders_max
                .min(configuration.default_limits.open_orders_max)
                as usize,
        }
    }

    pub fn count_orders(&self) -> u32 {
        self.books.iter().map(ReferenceBook::get_order_count).sum()
    }

    /// Executes the batches of `order` that have not been replayed.
    pub fn replay_batches(
        &mut self,
        order: &mut FinalOrder,
        rules: &mut SessionRules,
        handle_execution: &mut dyn FnMut(&Execution),
    ) -> anyhow::Result<()> {
        let (sender, chunks) = mpsc::sync_channel(QUEUED_CHUNKS_MAX);
        // Sending fails only after `execute_chunks` has stopped with an error.
        let admit_requests = move || {
            let mut chunk = Vec::new();
            let result = order.replay_batches(|batch| {
                rules.admit_batch(
                    batch,
                    &mut |step: Step<'_>, _: Option<BookEffect<'_>>| match step {
                        Step::Request(request) => chunk.push(request),
                        Step::Administration { .. } => drop(sender.send(Err(NotSeparable))),
                    },
                );
                if chunk.len() >= CHUNK_LENGTH {
                    drop(sender.send(Ok(std::mem::replace(
                        &mut chunk,
                        Vec::with_capacity(2 * CHUNK_LENGTH),
                    ))));
                }
            });
            drop(sender.send(Ok(chunk)));
            result
        };
        thread::scope(|scope| {
            let admission = scope.spawn(admit_requests);
            self.execute_chunks(chunks.into_iter(), handle_execution)?;
            admission.join().expect("the session rules do not panic")
        })
    }

    /// One thread routes, one per partition executes, and the calling thread restores the order.
    fn execute_chunks(
        &mut self,
        mut chunks: impl Iterator<Item = Chunk> + Send,
        handle_execution: &mut dyn FnMut(&Execution),
    ) -> Result<(), NotSeparable> {
        let firm_count = self.firm_count;
        let count_orders = |book| count_firm_orders(book, firm_count);
        let mut order_counts = Vec::from_iter(self.books.iter().map(count_orders));
        let Self {
            router,
            books,
            order_capacity,
            firm_order_capacity,
            work_rules,
            ..
        } = self;
        thread::scope(|scope| {
            let spawn_partition = |(partition, book)| {
                let (input_sender, inputs) = mpsc::channel();
                let (output_sender, outputs) = mpsc::channel();
                scope.spawn(move || {
                    run_partition(partition, book, firm_count, inputs, output_sender)
                });
                (input_sender, outputs)
            };
            // The bound on `routed_chunks` also bounds these channels.
            let (inputs, outputs): (Vec<_>, Vec<_>) = (0..).zip(books).map(spawn_partition).unzip();
            let (sender, routed_chunks) = mpsc::sync_channel(QUEUED_CHUNKS_MAX);
            scope.spawn(move || {
                chunks.try_for_each(|chunk| {
                    let routed = router.route_chunk(chunk);
                    routed.iter().for_each(|routed| {
                        inputs
                            .iter()
                            .for_each(|input| drop(input.send(routed.clone())))
                    });
                    sender.send(routed).ok()
                })
            });
            for routed in routed_chunks {
                let (requests, partitions) = &*routed?;
                let sum_firm = |firm| order_counts.iter().map(|counts| counts[firm]).sum::<u64>();
                let firm_counts = Vec::from_iter((0..firm_count).map(sum_firm));
                let added_count = requests.len() as u64;
                if firm_counts.iter().sum::<u64>() + added_count > *order_capacity as u64
                    || firm_counts
                        .iter()
                        .any(|count| count + added_count > *firm_order_capacity)
                {
                    return Err(NotSeparable);
                }
                let outputs = outputs
                    .iter()
                    .map(|output| output.recv().expect("a partition answers each chunk"));
                let (mut results, counts): (Vec<_>, Vec<_>) = outputs
                    .map(|output| (output.0.into_iter(), output.1))
                    .unzip();
                order_counts = counts;
                for (request, partition) in requests.iter().zip(partitions) {
                    let PartitionResult {
                        class,
                        result,
                        work_units,
                    } = results[usize::from(*partition)]
                        .next()
                        .expect("each request has a result");
                    let context = &request.context;
                    if work_rules.decide_admission(request.conditions, context, class)
                        != RequestDecision::Admitted
                    {
                        return Err(NotSeparable);
                    }
                    work_rules.charge_work(context, work_units);
                    handle_execution(&request.to_execution(result));
                }
            }
            Ok(())
        })
    }
}

fn run_partition(
    partition: u8,
    book: &mut ReferenceBook,
    firm_count: usize,
    inputs: Receiver<RoutedChunk>,
    outputs: mpsc::Sender<PartitionOutput>,
) {
    for chunk in inputs {
        let requests = chunk
            .0
            .iter()
            .zip(&chunk.1)
            .filter(|(_, other)| **other == partition);
        let results = requests
            .map(|(request, _)| {
                let class = request.classify_work(book);
                let (result, work_units) = request.execute_on(book, &mut |_, _| {});
                PartitionResult {
                    class,
                    result,
                    work_units,
                }
            })
            .collect();
        drop(outputs.send((results, count_firm_orders(book, firm_count))));
    }
}

#[cfg(test)]
mod tests {
    use kestrel_book::{NewOrder, Price, Quantity, Replacement, Side};
    use kestrel_protocol::crypto::Ed25519Verifier;
    use kestrel_protocol::ids::RulesVersion;
    use kestrel_protocol::ids::{Epoch, Position, Timestamp};
    use kestrel_protocol::state_machine::{Authority, Context};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::engine_bench::create_cluster;

    /// Few ids, symbols and prices, so that ids repeat, orders cross and limits are reached.
    fn draw_request(random: &mut SmallRng, position: u64) -> AdmittedRequest {
        let [client_order_id, original_client_order_id] =
            [(); 2].map(|()| ClientOrderId(random.gen_range(0..25)));
        let (price, quantity) = (
            Price(random.gen_range(0..4)),
            Quantity(random.gen_range(1..4)),
        );
        let symbol = ["A", "B", "C"][random.gen_range(0..3)].parse().unwrap();
        let side = if random.r#gen() {
            Side::Buy
        } else {
            Side::Sell
        };
        let operation = match random.gen_range(0..100) {
            0 => Operation::MassCancel {
                symbol: None,
                side: None,
                start: None,
            },
            1..25 => Operation::Cancel {
                client_order_id,
                original_client_order_id,
            },
            25..50 => {
                let includes_fills = false;
                Operation::Replace(Replacement {
                    client_order_id,
                    original_client_order_id,
                    price,
                    quantity,
                    includes_fills,
                })
            }
            _ => Operation::New(NewOrder::new(
                client_order_id,
                symbol,
                side,
                Some(price),
                quantity,
            )),
        };
        let (client, session) = (ClientId(0), SessionId(random.gen_range(0..2)));
        let context = Context {
            firm: ReplicaId(0),
            rules_version: RulesVersion::CURRENT,
            client,
            session,
            authority: Authority::Client,
            position: Position(position),
            timestamp: Timestamp(0),
        };
        AdmittedRequest {
            context,
            epoch: Epoch(1),
            conditions: Default::default(),
            request: Some(Request::Basic(operation)),
        }
    }

    #[test]
    fn every_result_equals_that_of_one_book() {
        let mut complete_count = 0;
        for seed in 0..400 {
            let mut random = SmallRng::seed_from_u64(seed);
            let (orders_max, symbols_max) = (random.gen_range(4..40), random.gen_range(2..8));
            let configuration = BookConfiguration {
                orders_max,
                symbols_max,
                ..BookConfiguration::default()
            };
            let requests: Vec<_> = (0..20)
                .map(|position| draw_request(&mut random, position))
                .collect();
            let mut genesis = create_cluster(Default::default()).genesis.clone();
            genesis.quotas = Some(Quotas {
                resting_orders: random.gen_range(2..60),
                price_levels: random.gen_range(2..60),
                symbols: random.gen_range(2..9),
                fills_per_order: random.gen_range(1..4),
                ..Quotas::UNLIMITED
            });
            let cluster = Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap();
            let mut single = create_book(&cluster, configuration.clone());
            let mut result_count = 0;
            let mut partitioned = PartitionedBook::new(&cluster, &configuration, 3);
            let result = partitioned.execute_chunks(
                requests.chunks(2).map(|chunk| Ok(chunk.to_vec())),
                &mut |execution| {
                    assert_eq!(
                        execution.result,
                        requests[result_count]
                            .execute_on(&mut single, &mut |_, _| {})
                            .0,
                        "{seed}"
                    );
                    result_count += 1;
                },
            );
            if result.is_ok() {
                assert_eq!(
                    (result_count, partitioned.count_orders()),
                    (requests.len(), single.get_order_count())
                );
                complete_count += 1;
            }
        }
        assert!(
            (40..360).contains(&complete_count),
            "{complete_count} of the flows were separable"
        );
    }
}
