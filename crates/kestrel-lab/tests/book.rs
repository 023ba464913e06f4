//! The matching engine against the reference book, on seeded random operations and on named cases.

#[path = "book/cursors.rs"]
mod cursors;
#[path = "book/depth_lister.rs"]
mod depth_lister;
#[path = "book/determinism.rs"]
mod determinism;
#[path = "book/extended.rs"]
mod extended;
#[path = "book/histories.rs"]
mod histories;
#[path = "book/market.rs"]
mod market;
#[path = "book/pipeline.rs"]
mod pipeline;
#[path = "book/protections.rs"]
mod protections;
#[path = "book/quotas.rs"]
mod quotas;
#[path = "book/session_names.rs"]
mod session_names;
#[path = "book/snapshot_steps.rs"]
mod snapshot_steps;
#[path = "book/transfers.rs"]
mod transfers;
#[path = "book/version_1.rs"]
mod version_1;
#[path = "book/version_2.rs"]
mod version_2;
#[path = "book/version_3.rs"]
mod version_3;
#[path = "book/version_4.rs"]
mod version_4;

use kestrel_book::*;
use kestrel_lab::reference_book::ReferenceBook;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Position, ReplicaId, RulesVersion, SessionId, Timestamp};
use kestrel_protocol::request::RESULT_BYTES_MAX;
use kestrel_protocol::state_machine::{
    Audience, Authority, Context, EventSink, FREE_WORK_UNITS, Mode, StateMachine, WorkClass,
};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

const POSITION: Position = Position(7);

#[derive(Debug, Default, PartialEq)]
struct Events(Vec<(Audience, EventKind)>);

impl EventSink for Events {
    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        self.0
            .push((audience, codec::decode::<Event>(event).unwrap().kind));
    }
}

fn find_firm(client: ClientId) -> Option<ReplicaId> {
    (client.0 < 62).then_some(ReplicaId(client.0 as u16 / 2))
}

/// Each two owners are the sessions of one client, and each two clients belong to one firm.
fn create_context(owner: u32, operation: Option<&Operation>) -> Context {
    let firm = ReplicaId(owner as u16 / 4);
    let authority = match operation {
        Some(Operation::SetClientLimits(_) | Operation::CancelClientOrders) => {
            Authority::Firm(firm)
        }
        Some(Operation::ListSymbol(_) | Operation::HaltSymbol(_) | Operation::ResumeSymbol(_)) => {
            Authority::Quorum
        }
        _ => Authority::Client,
    };
    Context {
        firm,
        rules_version: RulesVersion::CURRENT,
        client: ClientId(owner / 2),
        session: SessionId(owner % 2),
        authority,
        position: POSITION,
        timestamp: Timestamp(9),
    }
}

struct Books {
    book: Book,
    reference: ReferenceBook,
}

impl Books {
    fn new(configuration: BookConfiguration, mode: Mode) -> Self {
        Self {
            book: Book::create(&configuration.encode(), mode).unwrap(),
            reference: ReferenceBook::new(configuration),
        }
    }

    fn execute_request(&mut self, owner: u32, request: &Request) -> (OperationResult, Events) {
        let context = create_context(owner, request.get_operation().as_ref());
        self.execute_in_context(&context, request)
    }

    /// Executes `request` in both books, and asserts that results and events agree.
    fn execute_in_context(
        &mut self,
        &context: &Context,
        request: &Request,
    ) -> (OperationResult, Events) {
        let bytes = request.encode();
        let mut result = Vec::new();
        let mut events = Events::default();
        let mut prepared = Default::default();
        Book::prepare(context.client, context.session, &bytes, &mut prepared);
        self.book.prefetch(std::slice::from_ref(&prepared));
        let class = self.book.classify_work(&context, &bytes);
        if context.rules_version > RulesVersion::INITIAL {
            assert_eq!(
                self.book.classify_prepared(&context, &bytes, &prepared),
                class,
                "{request:?}"
            );
        }
        if let Some(request) = Request::decode(&bytes, context.rules_version) {
            assert_eq!(
                class,
                self.reference.classify_work(&context, &request),
                "{request:?}"
            );
            if class == WorkClass::Stalling {
                assert_eq!(
                    self.book.confirm_stall(&context, &bytes),
                    self.reference.confirm_stall(&context, &request),
                    "{request:?}"
                );
            }
        }
        self.book
            .execute_prepared(&context, &bytes, &prepared, &mut result, &mut events);
        assert!(result.len() <= RESULT_BYTES_MAX, "{request:?}");

        let mut expected_events = Events::default();
        let mut collect_event = |audience, kind| expected_events.0.push((audience, kind));
        let expected = self
            .reference
            .execute_encoded(&context, &bytes, &mut collect_event);
        assert_eq!(
            (&codec::decode(&result).unwrap(), &events),
            (&expected, &expected_events),
            "{request:?}"
        );

        let work_units = self.book.get_work_units();
        assert_eq!(work_units, self.reference.get_work_units(), "{request:?}");
        let is_ordinary = class == WorkClass::Ordinary && context.authority == Authority::Client;
        assert!(!is_ordinary || work_units <= FREE_WORK_UNITS, "{request:?}");
        (expected, events)
    }

    fn execute_operation(&mut self, owner: u32, operation: Operation) -> (OperationResult, Events) {
        self.execute_request(owner, &Request::Basic(operation))
    }

    fn execute_extended(
        &mut self,
        owner: u32,
        operation: ExtendedOperation,
    ) -> (OperationResult, Events) {
        self.execute_request(owner, &Request::Extended(operation.into()))
    }

    fn execute_random(
        &mut self,
        random: &mut SmallRng,
        id_count: u64,
    ) -> (OperationResult, Events) {
        let owner = random.gen_range(0..4);
        let (OperationResult::Lease(lease), _) =
            self.execute_extended(owner, ExtendedOperation::GetLease)
        else {
            panic!("the result of GetLease is a lease");
        };
        self.execute_request(
            owner,
            &extended::generate_request(random, id_count, lease.term),
        )
    }

    fn write_snapshot(&self) -> Vec<u8> {
        let mut snapshot = Vec::new();
        self.book.write_snapshot(&mut snapshot);
        snapshot
    }

    /// Returns the client order ids of the resting orders that `order` trades with.
    fn list_makers(&mut self, owner: u32, order: NewOrder) -> Vec<u64> {
        let (_, events) = self.execute_operation(owner, Operation::New(order));
        let get_maker = |(_, kind)| match kind {
            EventKind::Execution(execution) if execution.liquidity == Liquidity::Maker => {
                Some(execution.client_order_id.0)
            }
            _ => None,
        };
        events.0.into_iter().filter_map(get_maker).collect()
    }
}

fn generate_operation(random: &mut SmallRng, id_count: u64) -> Operation {
    let symbol: Symbol = ["A", "A", "B", "C"]
        .choose(random)
        .unwrap()
        .parse()
        .unwrap();
    let [client_order_id, original_client_order_id] =
        [(); 2].map(|()| ClientOrderId(random.gen_range(0..id_count)));
    let side = *[Side::Buy, Side::Sell].choose(random).unwrap();
    let mut generate_number = |range: std::ops::Range<u64>| match random.gen_range(0..40) {
        0 => *[0, 1, u64::MAX, u64::MAX / 2].choose(random).unwrap(),
        _ => random.gen_range(range),
    };
    let price = Price(generate_number(if side == Side::Buy {
        70..104
    } else {
        97..130
    }));
    let quantity = Quantity(generate_number(1..30));
    let start = random.gen_bool(0.2).then_some(client_order_id);
    match random.gen_range(0..400) {
        0..240 => Operation::New(NewOrder {
            time_in_force: *[
                TimeInForce::Gtc,
                TimeInForce::Gtc,
                TimeInForce::Gtc,
                TimeInForce::Ioc,
                TimeInForce::Fok,
            ]
            .choose(random)
            .unwrap(),
            is_post_only: random.gen_bool(0.1),
            self_trade_prevention: *SelfTradePrevention::ALL[..3]
                .get(usize::from(random.gen_range(0..6u8)))
                .unwrap_or(&SelfTradePrevention::Off),
            ..NewOrder::new(
                client_order_id,
                symbol,
                side,
                random.gen_bool(0.95).then_some(price),
                quantity,
            )
        }),
        240..290 => Operation::Cancel {
            client_order_id,
            original_client_order_id,
        },
        290..360 => Operation::Replace(Replacement {
            client_order_id,
            original_client_order_id,
            price,
            quantity,
            includes_fills: random.gen_bool(0.3),
        }),
        360..363 => Operation::MassCancel {
            symbol: random.gen_bool(0.7).then_some(symbol),
            side: random.gen_bool(0.7).then_some(side),
            start,
        },
        363..372 => Operation::GetOrder(client_order_id),
        372..380 => Operation::ListOrders { start },
        380..390 => Operation::GetDepth {
            symbol,
            bids_below: start.map(|_| price),
            asks_above: start.map(|_| price),
        },
        390 => Operation::SetClientLimits(ClientLimits {
            order_quantity_max: Quantity(quantity.0.saturating_mul(9)),
            open_orders_max: random.gen_range(5..500),
        }),
        391 => Operation::CancelClientOrders,
        392 => Operation::HaltSymbol(symbol),
        393 => Operation::ListSymbol(symbol),
        _ => Operation::ResumeSymbol(symbol),
    }
}

/// Calls `run_round` 40 times per seed, with a function that executes random operations, and a random flag.
fn run_seeds(mode: Mode, run_round: impl Fn(&mut Books, &mut dyn FnMut(&mut Books), bool)) {
    // The even seeds include the operations of rules version 2.
    for seed in 0..120 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut configuration = BookConfiguration::default();
        if seed % 3 == 0 {
            (configuration.orders_max, configuration.symbols_max) = (40, 2);
        }
        let (mut books, id_count) = (Books::new(configuration, mode), 8 << (seed % 7));
        for _ in 0..40 {
            let is_reverted = random.gen_bool(0.3);
            let mut execute_random = |books: &mut Books| {
                for _ in 0..random.gen_range(1..100) {
                    if seed % 2 == 0 {
                        books.execute_random(&mut random, id_count);
                    } else {
                        let owner = random.gen_range(0..4);
                        books.execute_operation(owner, generate_operation(&mut random, id_count));
                    }
                }
            };
            run_round(&mut books, &mut execute_random, is_reverted);
        }
    }
}

#[test]
fn book_matches_the_reference_through_rollbacks() {
    run_seeds(Mode::Speculative, |books, execute_random, is_reverted| {
        let earlier_mark = books.book.get_undo_mark();
        execute_random(books);
        let (mark, reference) = (books.book.get_undo_mark(), books.reference.clone());
        execute_random(books);
        books.book.discard_undo(earlier_mark);
        if is_reverted {
            books.book.roll_back(mark);
            books.reference = reference;
        }
    });
}

#[test]
fn restored_book_matches_the_reference_and_writes_the_same_snapshots() {
    run_seeds(Mode::Final, |books, execute_random, is_restored| {
        execute_random(books);
        if is_restored {
            let snapshot = books.write_snapshot();
            let mut restored = Books {
                book: Book::restore(&snapshot, Mode::Final, &find_firm).unwrap(),
                reference: books.reference.clone(),
            };
            assert_eq!(restored.write_snapshot(), snapshot);
            let mut random = SmallRng::seed_from_u64(snapshot.len() as u64);
            for operation in (0..50).map(|_| generate_operation(&mut random, 64)) {
                assert_eq!(
                    restored.execute_operation(0, operation),
                    books.execute_operation(0, operation)
                );
            }
            assert_eq!(restored.write_snapshot(), books.write_snapshot());
            *books = restored;
        }
    });
}

fn create_order(id: u64, side: Side, quantity: u64) -> NewOrder {
    NewOrder::new(
        ClientOrderId(id),
        "A".parse().unwrap(),
        side,
        Some(Price(100)),
        Quantity(quantity),
    )
}

fn create_replace(original_id: u64, price: u64, quantity: u64) -> Operation {
    let (client_order_id, original_client_order_id) =
        (ClientOrderId(original_id + 100), ClientOrderId(original_id));
    Operation::Replace(Replacement {
        client_order_id,
        original_client_order_id,
        price: Price(price),
        quantity: Quantity(quantity),
        includes_fills: false,
    })
}

/// Returns books in which owner 0 rests sell 1 and owner 2 rests sell 2, each of `quantity` at 100.
fn create_books_with_sells(quantity: u64) -> Books {
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    books.list_makers(0, create_order(1, Side::Sell, quantity));
    books.list_makers(2, create_order(2, Side::Sell, quantity));
    books
}

#[test]
fn partly_filled_order_keeps_its_priority() {
    let mut books = create_books_with_sells(10);
    assert_eq!(
        [3, 4].map(|id| books.list_makers(1, create_order(id, Side::Buy, 4))),
        [[1], [1]]
    );
}

#[test]
fn enlarged_order_stays_behind_after_a_restore() {
    let mut books = create_books_with_sells(10);
    books.execute_operation(0, create_replace(1, 100, 11));
    books.book = Book::restore(&books.write_snapshot(), Mode::Speculative, &find_firm).unwrap();
    assert_eq!(
        books.list_makers(1, create_order(3, Side::Buy, 12)),
        [2, 101]
    );
}

#[test]
fn refused_requests_change_nothing() {
    let mut books = create_books_with_sells(10);
    let snapshot = books.write_snapshot();
    for operation in [
        create_replace(1, 0, 5),
        create_replace(2, 100, 5),
        Operation::New(create_order(1, Side::Buy, 5)),
    ] {
        let (result, events) = books.execute_operation(0, operation);
        assert!(
            !result.is_accepted() && events.0.is_empty(),
            "{operation:?}"
        );
    }
    assert_eq!(books.write_snapshot(), snapshot);
}

#[test]
fn ioc_remainder_does_not_rest() {
    let order = NewOrder {
        time_in_force: TimeInForce::Ioc,
        ..create_order(3, Side::Buy, 15)
    };
    let quantities = create_books_with_sells(5)
        .execute_operation(1, Operation::New(order))
        .0
        .get_quantities();
    assert_eq!(
        (quantities.filled_quantity, quantities.open_quantity),
        (Quantity(10), Quantity(0))
    );
}

#[test]
fn fok_with_self_trade_prevention_does_not_count_own_orders() {
    let modes = (1..6).filter_map(|index| codec::decode(&[index]).ok());
    let order = NewOrder {
        time_in_force: TimeInForce::Fok,
        ..create_order(3, Side::Buy, 10)
    };
    for self_trade_prevention in modes {
        assert_eq!(
            create_books_with_sells(5).list_makers(
                0,
                NewOrder {
                    self_trade_prevention,
                    ..order
                }
            ),
            [0; 0]
        );
    }
    assert_eq!(create_books_with_sells(5).list_makers(0, order), [1, 2]);
}

#[test]
fn mass_cancel_emits_the_same_events_in_two_processes() {
    const CHILD_VARIABLE: &str = "KESTREL_PRINT_EVENTS";
    let cancel_all = || {
        let mut books = create_books_with_sells(5);
        (3..200).for_each(|id| _ = books.list_makers(0, create_order(id * 7919, Side::Sell, 1)));
        books
            .execute_operation(
                0,
                Operation::MassCancel {
                    symbol: None,
                    side: None,
                    start: None,
                },
            )
            .1
    };
    assert_eq!(cancel_all().0.len(), 2 * 198);
    let events = format!("{:?}", cancel_all());
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        return println!("{events}");
    }
    // Another process has other hash seeds and addresses.
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    command
        .args([
            "mass_cancel_emits_the_same_events_in_two_processes",
            "--nocapture",
        ])
        .env(CHILD_VARIABLE, "1");
    assert!(
        String::from_utf8(command.output().unwrap().stdout)
            .unwrap()
            .contains(&events)
    );
}

#[test]
fn largest_price_and_quantity_do_not_overflow() {
    let mut configuration = BookConfiguration::default();
    configuration.default_limits.order_quantity_max = Quantity(u64::MAX);
    let mut books = Books::new(configuration, Mode::Final);
    let create_largest = |id, side| NewOrder {
        price: Some(Price::MAX),
        ..create_order(id, side, Quantity::MAX.0)
    };
    (1..=3).for_each(|id| _ = books.list_makers(0, create_largest(id, Side::Sell)));
    assert_eq!(books.list_makers(2, create_largest(4, Side::Buy)), [1]);
}

#[test]
fn fok_checks_over_many_levels_match_the_reference() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    let (mut fill_count, mut kill_count) = (0, 0);
    for id in 0..12_000 {
        let (price, target_id) = (
            Some(Price(random.gen_range(1..2000))),
            ClientOrderId(random.gen_range(0..=id)),
        );
        let order = NewOrder {
            price,
            ..create_order(id, Side::Sell, 1)
        };
        books.execute_operation(0, Operation::New(order));
        if id % 3 == 0 {
            let cancel = Operation::Cancel {
                client_order_id: target_id,
                original_client_order_id: target_id,
            };
            books.execute_operation(0, cancel);
        } else if id % 50 == 1 {
            // One unit above the available quantity must fail, and the available quantity must trade.
            let limit = NewOrder {
                price,
                time_in_force: TimeInForce::Ioc,
                ..create_order(id, Side::Buy, 1 << 40)
            };
            let mut copy = Books {
                book: Book::restore(&books.write_snapshot(), Mode::Final, &find_firm).unwrap(),
                reference: books.reference.clone(),
            };
            let available = copy
                .execute_operation(1, Operation::New(limit))
                .0
                .get_quantities()
                .filled_quantity
                .0;
            let quantity = Quantity(available + u64::from(id % 3000 != 2851));
            let fok = Operation::New(NewOrder {
                quantity,
                time_in_force: TimeInForce::Fok,
                ..limit
            });
            let is_filled = books
                .execute_operation(1, fok)
                .0
                .get_quantities()
                .filled_quantity
                .0
                > 0;
            *if is_filled {
                &mut fill_count
            } else {
                &mut kill_count
            } += 1;
        }
    }
    assert!(
        fill_count > 0 && kill_count > 100,
        "{fill_count} fills, {kill_count} kills"
    );
}

#[test]
fn damaged_snapshot_is_refused_or_gives_a_usable_book() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    for _ in 0..300 {
        books.execute_random(&mut random, 64);
    }
    let (snapshot, mut refusal_count) = (books.write_snapshot(), 0);
    for index in 0..snapshot.len() * 8 {
        let mut damaged = snapshot.clone();
        damaged[index / 8] ^= 1 << (index % 8);
        assert!(Book::restore(&snapshot[..index / 8], Mode::Final, &find_firm).is_err());
        let Ok(mut book) = Book::restore(&damaged, Mode::Final, &find_firm) else {
            refusal_count += 1;
            continue;
        };
        for client in (0..2).map(ClientId) {
            let (authority, position, timestamp) =
                (Authority::Firm(ReplicaId(0)), Position(0), Timestamp(0));
            let context = Context {
                firm: ReplicaId(0),
                rules_version: RulesVersion::CURRENT,
                client,
                session: SessionId(0),
                authority,
                position,
                timestamp,
            };
            assert!(
                book.apply(
                    &context,
                    &Operation::CancelClientOrders,
                    &mut Events::default()
                )
                .is_accepted()
            );
        }
    }
    assert!(refusal_count > snapshot.len());
}
