//! The shares of work, in the engine with the real book. Every batch is also compared with the checker's rules.
//!
//! Clients 0, 7 and 14 belong to firm 0, and client 1 to firm 1.

mod authority;
mod default_quotas;
mod removals;
mod sweeps;

use std::sync::Arc;

use foldhash::HashMap;
use kestrel_book::{
    Book, BookConfiguration, ClientOrderId, NewOrder, Operation, OperationResult, Price, Quantity,
    SelfTradePrevention, Side, TimeInForce,
};
use kestrel_engine::Engine;
use kestrel_engine::work::{CONTENTION_DURATION_US, LONE_BATCH_WORK_UNITS};
use kestrel_protocol::admin::{AdminOperation, REFUSAL_DELAY_US};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Signature;
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{ClientId, Epoch, RequestNumber, RulesVersion, SessionId, Timestamp};
use kestrel_protocol::quota::{ReachedLimit, Resource};
use kestrel_protocol::request::{Action, Outcome, Request};
use kestrel_protocol::state_machine::{Mode, NoEvents, STALL_WORK_UNITS, StateMachine};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::sessions::ReferenceEngine;
use crate::engine_bench::create_cluster;

const FLOODER: u32 = 0;
const SAME_FIRM_CLIENT: u32 = 7;
const RIVAL: u32 = 1;
const FIRM_KEY: u32 = ClientId::RANGE_SIZE;
const BATCH_INTERVAL_US: u64 = 1000;

#[derive(Clone, Copy)]
#[expect(clippy::large_enum_variant, reason = "a test holds few of these")]
enum Command {
    Book(Operation),
    Encoded(&'static [u8]),
    Admin(AdminOperation<'static>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Answer {
    Executed,
    /// It or an earlier request of its session was throttled.
    Throttled,
    Refused,
}

struct Venue {
    cluster: Arc<Cluster>,
    /// It executes each batch, reverts it, and executes it again.
    speculative: Engine<Book>,
    ledger: Engine<Book>,
    reference: ReferenceEngine,
    timestamp: Timestamp,
    rules_version: RulesVersion,
    /// The results of the latest batch.
    results: Vec<(ClientId, OperationResult)>,
    /// Each client has one session, whose last consumed number this is.
    numbers: HashMap<u32, u64>,
    last_order_id: u64,
}

fn create_envelope(client: u32, requests: impl Iterator<Item = Vec<u8>>) -> Envelope {
    let header = EnvelopeHeader {
        client: ClientId(client),
        nonce: 0,
        needs_receipt: false,
    };
    let body = Vec::from_iter(requests.flatten());
    Envelope::from((header, body.into(), Signature([0; 64])))
}

fn encode_request(number: u64, acknowledged: u64, action: Action<'_>) -> Vec<u8> {
    codec::encode(&Request {
        session: SessionId(0).into(),
        epoch: Epoch(1),
        number: RequestNumber(number),
        acknowledged_through: RequestNumber(acknowledged),
        expiry: None,
        action,
    })
}

impl Venue {
    fn new() -> Self {
        Self::from_cluster(create_cluster(Limits::default()))
    }

    fn from_cluster(cluster: Arc<Cluster>) -> Self {
        Self {
            speculative: Engine::create(cluster.clone(), Mode::Speculative).unwrap(),
            ledger: Engine::create(cluster.clone(), Mode::Final).unwrap(),
            reference: ReferenceEngine::new(&cluster, BookConfiguration::default()),
            cluster,
            timestamp: Timestamp(1 << 40),
            rules_version: RulesVersion::CURRENT,
            results: Vec::new(),
            numbers: HashMap::default(),
            last_order_id: 0,
        }
    }

    fn encode_commands(&self, client: u32, commands: &[Command]) -> Envelope {
        let last_number = self.numbers.get(&client).copied().unwrap_or(0);
        let requests = (last_number + 1..).zip(commands).map(|(number, command)| {
            let action = match command {
                Command::Book(operation) => Action::Execute(&codec::encode(operation)),
                Command::Encoded(operation) => Action::Execute(operation),
                Command::Admin(operation) => Action::Administer(&codec::encode(operation)),
            };
            encode_request(number, last_number, action)
        });
        let open = encode_request(0, 0, Action::Open { nonce: 0 });
        create_envelope(client, [open].into_iter().chain(requests))
    }

    fn create_batch(&mut self, envelopes: Vec<Envelope>) -> Batch {
        self.timestamp.0 += BATCH_INTERVAL_US;
        Batch::from(BatchContent {
            parent: self.ledger.get_point(),
            timestamp: self.timestamp,
            kind: BatchKind::Requests(self.rules_version),
            envelopes,
        })
    }

    /// Executes one envelope of each of the distinct clients, and returns the answers to their commands.
    fn execute_batch(&mut self, commands: &[(u32, &[Command])]) -> HashMap<u32, Vec<Answer>> {
        let envelopes = (commands.iter()).map(|(client, list)| self.encode_commands(*client, list));
        let batch = self.create_batch(envelopes.collect());

        let mut answers = HashMap::<u32, Vec<Answer>>::default();
        let mut results = Vec::new();
        let execution = (self.ledger).execute_with_outcomes(&batch, &mut NoEvents, |observed| {
            *self.numbers.entry(observed.client.0).or_default() +=
                u64::from(observed.outcome.is_final());
            let answer = match observed.outcome {
                Outcome::Opened { .. } => return,
                Outcome::Executed { result, .. } => {
                    let result: OperationResult = codec::decode(result).unwrap();
                    results.push((observed.client, result));
                    Answer::Executed
                }
                Outcome::Administered(_) => Answer::Executed,
                Outcome::Throttled | Outcome::OutOfOrder { .. } => Answer::Throttled,
                Outcome::OverLimit(ReachedLimit::WorkShare(_)) => Answer::Refused,
                outcome => panic!("unexpected outcome {outcome:?}"),
            };
            answers.entry(observed.client.0).or_default().push(answer);
        });

        let mut expected = Vec::new();
        self.reference.execute_batch(&batch, &mut |execution| {
            expected.push((execution.client, execution.result.clone()));
        });
        assert!(results == expected, "batch {}", batch.get_sequence());
        self.results = results;

        self.speculative.execute(&batch, &mut NoEvents);
        self.speculative.roll_back(batch.parent.sequence);
        assert!(self.speculative.execute(&batch, &mut NoEvents) == execution);
        self.speculative.commit(batch.get_sequence());
        answers
    }

    /// Executes `commands` beside an empty envelope of the rival.
    fn execute_contended(&mut self, client: u32, commands: &[Command]) -> Vec<Answer> {
        let mut answers = self.execute_batch(&[(RIVAL, &[]), (client, commands)]);
        answers.remove(&client).unwrap()
    }

    fn count_orders(&self) -> usize {
        let count = self.ledger.get_state_machine().get_order_count();
        assert_eq!(count, self.reference.get_book().get_order_count() as usize);
        count
    }

    fn restore_ledger(&mut self) {
        let mut snapshot = Vec::new();
        self.ledger.write_snapshot(&mut snapshot);
        self.ledger = Engine::restore(self.cluster.clone(), &snapshot, Mode::Final).unwrap();
    }

    fn create_order(&mut self, side: Side, price: u64, quantity: u64) -> NewOrder {
        self.last_order_id += 1;
        let id = ClientOrderId(self.last_order_id);
        let symbol = "A".parse().unwrap();
        NewOrder::new(id, symbol, side, Some(Price(price)), Quantity(quantity))
    }

    fn create_sells(&mut self, count: u64, level_count: u64) -> Vec<Command> {
        let orders =
            (0..count).map(|index| self.create_order(Side::Sell, 1 + index % level_count, 1));
        Vec::from_iter(orders.map(|order| Command::Book(Operation::New(order))))
    }

    fn rest_sells(&mut self, client: u32, count: u64) {
        for commands in self.create_sells(count, 1).chunks(4000) {
            let answers = self.execute_batch(&[(client, commands)]);
            assert_eq!(count_executed(&answers[&client]), commands.len());
        }
    }

    fn create_buy(&mut self, quantity: u64) -> Command {
        Command::Book(Operation::New(NewOrder {
            time_in_force: TimeInForce::Ioc,
            ..self.create_order(Side::Buy, 1000, quantity)
        }))
    }
}

fn count_executed(answers: &[Answer]) -> usize {
    let executed = answers.iter().filter(|answer| **answer == Answer::Executed);
    executed.count()
}

/// It takes 40 units in a session with a full page.
const LISTING: Command = Command::Book(Operation::ListOrders { start: None });
const LISTING_UNITS: usize = 40;

fn create_cancel(id: u64) -> Command {
    Command::Book(Operation::Cancel {
        client_order_id: ClientOrderId(0),
        original_client_order_id: ClientOrderId(id),
    })
}

#[test]
fn flood_gets_its_firms_share_and_throttles_no_other_client() {
    let mut venue = Venue::new();
    for client in [FLOODER, SAME_FIRM_CLIENT, RIVAL] {
        venue.rest_sells(client, 30);
    }
    let query = Command::Admin(AdminOperation::GetQuotas(None));

    let mut flood_units = Vec::new();
    for _ in 0..200 {
        let answers = venue.execute_batch(&[
            (FLOODER, &[LISTING; 300]),
            (SAME_FIRM_CLIENT, &[LISTING]),
            (RIVAL, &[LISTING; 20]),
            (FIRM_KEY, &[query]),
        ]);
        flood_units.push(count_executed(&answers[&FLOODER]) * LISTING_UNITS);
        let counts =
            [SAME_FIRM_CLIENT, RIVAL, FIRM_KEY].map(|client| count_executed(&answers[&client]));
        assert_eq!(counts, [1, 20, 1]);
    }

    assert_eq!(flood_units[0], 8200);
    assert!(flood_units[10..].iter().all(|units| *units == 960));
}

#[test]
fn further_clients_add_nothing_to_a_firms_share() {
    let mut venue = Venue::new();
    let clients = [0, 7, 14];
    for client in clients {
        venue.rest_sells(client, 30);
    }

    let mut totals = [0; 3];
    for index in 0..600 {
        let mut commands = clients.map(|client| (client, &[LISTING; 100][..]));
        commands.rotate_left(index % 3);
        let answers = venue.execute_batch(&commands);
        for (total, client) in totals.iter_mut().zip(clients) {
            *total += count_executed(&answers[&client]) * LISTING_UNITS;
        }
    }

    assert!((600_000..610_000).contains(&totals.iter().sum::<usize>()));
    assert!(totals.iter().all(|total| *total > 190_000), "{totals:?}");
}

#[test]
fn client_in_debt_still_enters_trades_and_cancels() {
    let mut venue = Venue::new();
    venue.rest_sells(FLOODER, 30);
    let mut commands = vec![LISTING; 205];
    commands.extend(venue.create_sells(1, 1));
    commands.extend([venue.create_buy(4), create_cancel(30), venue.create_buy(5)]);

    let answers = venue.execute_contended(FLOODER, &commands);
    assert_eq!(count_executed(&answers), commands.len() - 1);
    assert_eq!(answers.last(), Some(&Answer::Throttled));
    assert_eq!(venue.ledger.get_state_machine().get_order_count(), 26);
}

#[test]
fn lone_client_is_limited_only_per_batch() {
    let mut venue = Venue::new();
    venue.rest_sells(FLOODER, 30);
    venue.execute_contended(FLOODER, &[LISTING; 300]);
    venue.timestamp.0 += CONTENTION_DURATION_US;

    for _ in 0..3 {
        venue.timestamp.0 -= BATCH_INTERVAL_US / 2;
        let answers = venue.execute_batch(&[(FLOODER, &[LISTING; 2000])]);
        assert_eq!(
            count_executed(&answers[&FLOODER]),
            (LONE_BATCH_WORK_UNITS as usize).div_ceil(LISTING_UNITS)
        );
    }
}

#[test]
fn sweep_is_atomic_and_under_rules_version_2_refuses_the_firms_next_large_sweep() {
    let mut venue = Venue::new();
    venue.rules_version = RulesVersion::V2;
    let sweep_count = 3 * STALL_WORK_UNITS;
    venue.rest_sells(RIVAL, 2 * sweep_count + 100);
    let sweep = venue.create_buy(sweep_count);
    assert_eq!(
        venue.execute_contended(FLOODER, &[sweep]),
        [Answer::Executed]
    );
    let order_count = venue.ledger.get_state_machine().get_order_count();
    assert_eq!(order_count as u64, sweep_count + 100);
    let refill_deadline = Timestamp(venue.timestamp.0 + 2 * STALL_WORK_UNITS * 50);

    let small_sweep = venue.create_buy(100);
    assert_only_small_sweep_executes(&mut venue, small_sweep, sweep);

    venue.timestamp = refill_deadline;
    assert_eq!(
        venue.execute_contended(FLOODER, &[sweep]),
        [Answer::Executed]
    );
    assert_eq!(venue.ledger.get_state_machine().get_order_count(), 0);
}

#[test]
fn mass_cancel_and_fok_that_counts_can_answer_take_few_units() {
    let mut venue = Venue::new();
    let sells = venue.create_sells(4000, 1000);
    venue.execute_batch(&[(FLOODER, &sells)]);
    let fok = NewOrder {
        time_in_force: TimeInForce::Fok,
        self_trade_prevention: SelfTradePrevention::CancelResting,
        ..venue.create_order(Side::Buy, 1000, 4000)
    };
    let create_mass_cancel = |symbol: &str, side| Operation::MassCancel {
        symbol: symbol.parse().ok(),
        side,
        start: None,
    };
    // A symbol that has never had an order is checked for a misspelling.
    let order = NewOrder {
        symbol: "B".parse().unwrap(),
        ..venue.create_order(Side::Buy, 1, 1)
    };
    let commands = [Operation::New(order), create_mass_cancel("B", None)].map(Command::Book);
    venue.execute_batch(&[(RIVAL, &commands)]);

    for (operation, expected_units) in [
        (create_mass_cancel("A", Some(Side::Buy)), 0),
        (create_mass_cancel("B", None), 0),
        (create_mass_cancel("UNUSED", None), 1024),
        (Operation::New(fok), 24),
    ] {
        venue.execute_batch(&[(FLOODER, &[Command::Book(operation)])]);
        let book = venue.ledger.get_state_machine();
        assert_eq!(book.get_work_units(), expected_units, "{operation:?}");
        assert_eq!(book.get_order_count(), 4000);
    }
}

#[test]
fn repeated_large_results_leave_the_shared_reply_bytes_to_others() {
    let mut venue = Venue::new();
    for client in [FLOODER, RIVAL] {
        venue.rest_sells(client, 30);
        venue.execute_batch(&[(client, &[LISTING])]);
    }
    let create_voids = |client, count| {
        let void = encode_request(31, 0, Action::Void);
        create_envelope(client, std::iter::repeat_n(void, count))
    };
    let mut envelopes = vec![create_voids(FLOODER, 5000); 8];
    envelopes.push(create_voids(RIVAL, 100));

    let batch = venue.create_batch(envelopes);
    let execution = (venue.ledger).execute_with_outcomes(&batch, &mut NoEvents, |observed| {
        let is_answered = matches!(observed.outcome, Outcome::Unbound(_));
        assert!(is_answered || observed.client.0 == FLOODER);
    });
    assert!(execution.replies[0].body.0.len() < 17 * batch.get_size());
    assert_eq!(execution.throttled_envelopes.len(), 8);
}

fn generate_commands(venue: &mut Venue, random: &mut SmallRng, client: u32) -> Vec<Command> {
    let client_id = ClientId(7 * random.gen_range(0..2));
    if client == FIRM_KEY {
        let set_quota = |resource, value| AdminOperation::SetClientQuota {
            client: client_id,
            resource,
            value,
        };
        let operations = [
            set_quota(Resource::RestingOrders, random.gen_range(0..40_000)),
            set_quota(Resource::FillsPerOrder, random.gen_range(0..40_000)),
            set_quota(Resource::PriceLevels, 0),
            AdminOperation::GetQuotas(None),
        ];
        let command = Command::Admin(*operations.choose(random).unwrap());
        return vec![command; random.gen_range(1..200)];
    }

    let mass_cancel = Command::Book(Operation::MassCancel {
        symbol: None,
        side: None,
        start: None,
    });
    let fok = NewOrder {
        time_in_force: TimeInForce::Fok,
        self_trade_prevention: *SelfTradePrevention::ALL.choose(random).unwrap(),
        ..venue.create_order(
            Side::Buy,
            random.gen_range(1..400),
            random.gen_range(1..5000),
        )
    };
    match random.gen_range(0..20) {
        0..8 => venue.create_sells(1500, random.gen_range(1..400)),
        8..12 => vec![LISTING; random.gen_range(1..300)],
        12..15 => vec![venue.create_buy(random.gen_range(1..50)); 3],
        15..17 => vec![Command::Book(Operation::New(fok))],
        17 => vec![mass_cancel],
        _ if venue.ledger.get_state_machine().get_order_count() > 15_000 => {
            vec![venue.create_buy(13_000); 2]
        }
        _ => vec![venue.create_buy(1)],
    }
}

#[test]
fn checker_rollback_and_snapshot_agree_on_random_costly_histories() {
    let mut counts = HashMap::<Answer, usize>::default();
    for seed in 0..3 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut venue = Venue::new();
        for _ in 0..150 {
            match random.gen_range(0..30) {
                0 => venue.timestamp.0 -= 5 * BATCH_INTERVAL_US,
                1 | 2 => venue.timestamp.0 += random.gen_range(0..2 * REFUSAL_DELAY_US),
                3 | 4 => venue.restore_ledger(),
                _ => {}
            }

            let client_count = random.gen_range(1..4);
            let mut clients = [FLOODER, SAME_FIRM_CLIENT, RIVAL, FIRM_KEY];
            clients.shuffle(&mut random);
            let lists = clients.map(|client| generate_commands(&mut venue, &mut random, client));
            let commands = clients.into_iter().zip(lists.iter().map(Vec::as_slice));
            let answers = venue.execute_batch(&Vec::from_iter(commands.take(client_count)));
            for answer in answers.into_values().flatten() {
                *counts.entry(answer).or_default() += 1;
            }
        }
    }
    assert!(counts[&Answer::Throttled] > 100, "{counts:?}");
}

#[test]
fn checker_and_rollback_agree_while_day_orders_expire_at_midnight() {
    const DAY_US: u64 = 86_400_000_000;
    let mut venue = Venue::new();
    venue.timestamp.0 = 20_000 * DAY_US - 3 * BATCH_INTERVAL_US;
    let sells = Vec::from_iter((0..2000).map(|_| {
        Command::Book(Operation::New(NewOrder {
            time_in_force: TimeInForce::Day,
            ..venue.create_order(Side::Sell, 1000, 1)
        }))
    }));
    venue.execute_batch(&[(RIVAL, &sells)]);
    let count_orders = |venue: &Venue| venue.ledger.get_state_machine().get_order_count();
    venue.execute_batch(&[]);
    assert_eq!(count_orders(&venue), sells.len());

    venue.execute_batch(&[]);
    let budget = kestrel_book::compute_removal_budget(BATCH_INTERVAL_US, venue.rules_version);
    assert_eq!(count_orders(&venue), sells.len() - budget);

    // The buy rests, because it finds only expired orders.
    let buy = Command::Book(Operation::New(venue.create_order(Side::Buy, 1000, 1)));
    venue.execute_batch(&[(FLOODER, &[buy])]);
    assert_eq!(count_orders(&venue), sells.len() - 2 * budget + 1);
    (2..sells.len() / budget).for_each(|_| _ = venue.execute_batch(&[]));
    assert_eq!(count_orders(&venue), 1);
    assert_eq!(venue.reference.get_book().get_order_count(), 1);
}

fn assert_only_small_sweep_executes(venue: &mut Venue, small_sweep: Command, sweep: Command) {
    let answers =
        venue.execute_contended(SAME_FIRM_CLIENT, &[small_sweep, sweep, create_cancel(1)]);
    assert_eq!(count_executed(&answers), 1);
    venue.timestamp.0 += REFUSAL_DELAY_US;
    assert_eq!(
        venue.execute_contended(SAME_FIRM_CLIENT, &[sweep, create_cancel(1)]),
        [Answer::Refused, Answer::Executed]
    );
}
