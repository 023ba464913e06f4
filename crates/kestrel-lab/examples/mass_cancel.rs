//! Times one mass cancel request of 1,024 orders on the book alone: `mass_cancel RESTING_ORDERS...`.
//!
//! The canceled orders are spread evenly among the orders of the other sessions, over 5,000 symbols.

use std::time::{Duration, Instant};

use anyhow::ensure;
use kestrel_book::{
    Book, BookConfiguration, ClientOrderId, MASS_CANCEL_ORDERS_MAX, NewOrder, Operation,
    OperationResult, Price, Quantity, Side,
};
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Position, ReplicaId, RulesVersion, SessionId, Timestamp};
use kestrel_protocol::state_machine::{Authority, Context, Mode, NoEvents, StateMachine};

const REQUEST_COUNT_MAX: u64 = 200;

fn time_operation(
    book: &mut Book,
    session: u64,
    operation: &Operation,
) -> anyhow::Result<(OperationResult, Duration)> {
    let (client, session) = (ClientId(session as u32 % 16), SessionId(session as u32));
    let context = Context {
        firm: ReplicaId(0),
        rules_version: RulesVersion::CURRENT,
        client,
        session,
        authority: Authority::Client,
        position: Position(0),
        timestamp: Timestamp(0),
    };
    let (operation, mut result, start_time) =
        (codec::encode(operation), Vec::new(), Instant::now());
    book.execute(&context, &operation, &mut result, &mut NoEvents);
    book.discard_undo(book.get_undo_mark());
    let duration = start_time.elapsed();
    Ok((codec::decode(&result)?, duration))
}

fn main() -> anyhow::Result<()> {
    for argument in std::env::args().skip(1) {
        let order_count: u64 = argument.parse()?;
        let session_count = order_count / MASS_CANCEL_ORDERS_MAX as u64;
        ensure!(
            session_count > 0,
            "RESTING_ORDERS must be at least {MASS_CANCEL_ORDERS_MAX}"
        );
        let mut book = Book::create(&BookConfiguration::default().encode(), Mode::Speculative)?;
        for id in 0..order_count {
            let hash = id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            let (symbol, price) = (
                format!("S{}", hash % 5000).parse()?,
                Price(1 + hash / 5000 % 200),
            );
            let order = NewOrder::new(
                ClientOrderId(id),
                symbol,
                Side::Buy,
                Some(price),
                Quantity(1),
            );
            time_operation(&mut book, id % session_count, &Operation::New(order))?;
        }
        let mut durations = Vec::new();
        for session in 0..session_count.min(REQUEST_COUNT_MAX) {
            let operation = Operation::MassCancel {
                symbol: None,
                side: None,
                start: None,
            };
            let (result, duration) = time_operation(&mut book, session, &operation)?;
            let is_full = matches!(result, OperationResult::MassCanceled { canceled_count, .. }
                if canceled_count as usize == MASS_CANCEL_ORDERS_MAX);
            ensure!(is_full, "unexpected result {result:?}");
            durations.push(duration);
        }
        durations.sort_unstable();
        let (median, maximum) = (
            durations[durations.len() / 2],
            durations[durations.len() - 1],
        );
        println!("{order_count} resting orders: median {median:.0?}, maximum {maximum:.0?}");
    }
    Ok(())
}
