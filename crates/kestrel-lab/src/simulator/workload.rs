//! Random operations on one narrow market, so that nearly every result depends on the order of execution.

use kestrel_book::{
    ClientOrderId, NewOrder, Operation, Price, Quantity, Replacement, Side, Symbol, TimeInForce,
};
use kestrel_protocol::codec;
use rand::Rng;
use rand::rngs::SmallRng;

use super::configuration::choose_value;

/// Client order ids per session. There are few, so that cancels often find their target and new orders collide.
const ORDER_ID_COUNT: u64 = 6;

/// Returns an encoded operation.
pub(super) fn generate_operation(random: &mut SmallRng) -> Vec<u8> {
    let symbol = Symbol::from_bytes(*b"KESTRELS").expect("the symbol is ASCII");
    let [client_order_id, original_client_order_id] =
        [(); 2].map(|()| ClientOrderId(random.gen_range(0..ORDER_ID_COUNT)));
    let (price, quantity) = (
        Price(random.gen_range(99..=102)),
        Quantity(random.gen_range(1..=20)),
    );
    let side = choose_value(random, &[Side::Buy, Side::Sell]);
    let time_in_force = choose_value(
        random,
        &[
            TimeInForce::Gtc,
            TimeInForce::Gtc,
            TimeInForce::Ioc,
            TimeInForce::Fok,
        ],
    );
    codec::encode(&match random.gen_range(0..16) {
        0..=8 => Operation::New(NewOrder {
            time_in_force,
            ..NewOrder::new(client_order_id, symbol, side, Some(price), quantity)
        }),
        9..=10 => Operation::Cancel {
            client_order_id,
            original_client_order_id,
        },
        11..=12 => Operation::Replace(Replacement {
            client_order_id,
            original_client_order_id,
            price,
            quantity,
            includes_fills: false,
        }),
        13 => Operation::MassCancel {
            symbol: None,
            side: Some(side),
            start: None,
        },
        _ => Operation::GetDepth {
            symbol,
            bids_below: None,
            asks_above: None,
        },
    })
}
