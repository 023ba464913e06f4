//! Times incoming orders behind a million ended ones, on the book alone, for several numbers of symbols and prices.
//!
//! The ended orders have random slots among a million live ones, as in a book that has traded for a while.

use std::time::{Duration, Instant};

use anyhow::ensure;
use kestrel_book::{
    Book, BookConfiguration, ClientOrderId, NewOrder, Operation, OperationResult, Price, Quantity,
    Side,
};
use kestrel_protocol::ids::{ClientId, Position, ReplicaId, RulesVersion, SessionId, Timestamp};
use kestrel_protocol::state_machine::{Authority, Context, Mode, NoEvents, StateMachine};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

const ENDED_ORDER_COUNT: u64 = 1_000_000;
const ENDED_CLIENT: u32 = 0;
const MAKER_CLIENT: u32 = 1;
const TAKER_CLIENT: u32 = 2;

fn create_context(client: u32) -> Context {
    Context {
        client: ClientId(client),
        firm: ReplicaId(client as u16),
        session: SessionId(0),
        authority: Authority::Client,
        position: Position(0),
        timestamp: Timestamp(0),
        rules_version: RulesVersion::CURRENT,
    }
}

fn apply_operation(book: &mut Book, client: u32, operation: Operation) -> OperationResult {
    book.apply(&create_context(client), &operation, &mut NoEvents)
}

fn create_order(id: u64, symbol_index: u64, side: Side, price: u64) -> Operation {
    let symbol = format!("S{symbol_index}")
        .parse()
        .expect("the name is short");
    Operation::New(NewOrder::new(
        ClientOrderId(id),
        symbol,
        side,
        Some(Price(price)),
        Quantity(1),
    ))
}

/// Returns a book in which two other sells follow those of `ENDED_CLIENT` in each symbol.
fn create_book(symbol_count: u64, price_count: u64) -> anyhow::Result<Book> {
    let mut book = Book::create(&BookConfiguration::default().encode(), Mode::Final)?;
    let mut ids = Vec::from_iter(0..2 * ENDED_ORDER_COUNT);
    for &id in &ids {
        apply_operation(
            &mut book,
            3 + id as u32 % 4,
            create_order(id, symbol_count, Side::Buy, 1),
        );
    }

    ids.shuffle(&mut SmallRng::seed_from_u64(1));
    for (index, id) in (0..ENDED_ORDER_COUNT).zip(ids) {
        let cancel = Operation::Cancel {
            client_order_id: ClientOrderId(id),
            original_client_order_id: ClientOrderId(id),
        };
        apply_operation(&mut book, 3 + id as u32 % 4, cancel);
        let price = 1 + index / symbol_count % price_count;
        apply_operation(
            &mut book,
            ENDED_CLIENT,
            create_order(id, index % symbol_count, Side::Sell, price),
        );
    }
    ensure!(book.get_order_count() as u64 == 2 * ENDED_ORDER_COUNT);

    for id in 0..2 * symbol_count {
        apply_operation(
            &mut book,
            MAKER_CLIENT,
            create_order(id, id % symbol_count, Side::Sell, price_count),
        );
    }
    Ok(book)
}

fn main() -> anyhow::Result<()> {
    for (symbol_count, price_count) in [(1, 1), (20, 1), (20, 1000), (5000, 20), (1, 500_000)] {
        let mut book = create_book(symbol_count, price_count)?;
        let start_time = Instant::now();
        book.cancel_all_orders(&create_context(ENDED_CLIENT), &mut NoEvents);
        let ending = start_time.elapsed();
        let mut time_buys = || -> anyhow::Result<Duration> {
            let start_time = Instant::now();
            for symbol_index in 0..symbol_count {
                let buy = create_order(0, symbol_index, Side::Buy, price_count);
                let result = apply_operation(&mut book, TAKER_CLIENT, buy);
                ensure!(
                    result.get_quantities().filled_quantity.0 == 1,
                    "unexpected result {result:?}"
                );
            }
            Ok(start_time.elapsed() / symbol_count as u32)
        };
        let (first, second) = (time_buys()?, time_buys()?);
        println!(
            "{symbol_count} symbols, {price_count} prices: ending {ending:.1?}, first buy {first:.1?}, second {second:.1?}"
        );
    }
    Ok(())
}
