//! What is sent, and when.
//!
//! Arrivals are Poisson. Requests alternate between a resting order and its cancel, and one order in ten trades.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use kestrel_book::{ClientOrderId, NewOrder, Operation, Price, Quantity, Side};
use rand::Rng;
use rand::SeedableRng;

/// A run fails after this time without an answer.
pub const TIMEOUT: Duration = Duration::from_secs(20);
/// The requests repeat their sides and prices with this period.
const CYCLE_LENGTH: u64 = 20;
const TRADE_PRICE: u64 = 100;
const ORDER_QUANTITY: Quantity = Quantity(10);

#[derive(Clone)]
pub struct Schedule {
    /// The id of request 0.
    pub base_id: u64,
    send_times: Arc<[Instant]>,
    has_only_resting_orders: bool,
}

impl Schedule {
    /// The first request is due shortly after the call returns.
    pub fn new(rate: u64, seconds: u64, has_only_resting_orders: bool) -> Self {
        let mut random = rand::rngs::StdRng::from_entropy();
        let mut offset = Duration::ZERO;
        let draw_offset = |_| {
            offset += Duration::from_secs_f64(-(1.0 - random.r#gen::<f64>()).ln() / rate as f64);
            offset
        };
        let offsets: Vec<_> = (0..rate * seconds).map(draw_offset).collect();

        let start_time = Instant::now() + Duration::from_millis(100);
        Self {
            base_id: SystemTime::UNIX_EPOCH
                .elapsed()
                .unwrap_or_default()
                .as_micros() as u64,
            send_times: offsets
                .into_iter()
                .map(|offset| start_time + offset)
                .collect(),
            has_only_resting_orders,
        }
    }

    pub fn count_requests(&self) -> u64 {
        self.send_times.len() as u64
    }

    pub fn get_send_time(&self, index: u64) -> Instant {
        self.send_times[index as usize]
    }

    pub fn create_operation(&self, index: u64) -> Operation {
        let id = ClientOrderId(self.base_id + index);
        let phase = index % CYCLE_LENGTH;
        let resting_price = TRADE_PRICE - 1 - phase;
        let (side, price) = match phase {
            _ if self.has_only_resting_orders => (Side::Buy, resting_price),
            0 => (Side::Buy, TRADE_PRICE),
            1 => (Side::Sell, TRADE_PRICE),
            _ if phase.is_multiple_of(2) => (Side::Buy, resting_price),
            _ => {
                return Operation::Cancel {
                    client_order_id: id,
                    original_client_order_id: ClientOrderId(id.0 - 1),
                };
            }
        };

        let symbol = format!("S{}", (index / CYCLE_LENGTH).trailing_zeros());
        let symbol = symbol.parse().expect("it is a valid symbol");
        let price = Some(Price(price * Price::SCALE));
        Operation::New(NewOrder::new(id, symbol, side, price, ORDER_QUANTITY))
    }
}
