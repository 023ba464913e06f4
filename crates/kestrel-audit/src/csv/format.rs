//! The CSV text of orders and trades. Only a symbol can hold text that a client chose.

use kestrel_book::{
    ClientOrderId, Operation, Price, Quantity, Replacement, SelfTradePrevention, Side, Symbol,
};
use kestrel_protocol::ids::Timestamp;

use crate::notice::{ClockStep, format_time};
use crate::replay::Recording;
use crate::rows::{OrderRow, RowCounts, TradeRow};

/// A little more than the usual line of the orders file.
const ORDER_LINE_BYTES: usize = 176;

/// A value that appends its CSV field.
trait Field {
    fn write_field(&self, output: &mut Vec<u8>);
}

impl Field for u64 {
    fn write_field(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(itoa::Buffer::new().format(*self).as_bytes());
    }
}

impl Field for u32 {
    fn write_field(&self, output: &mut Vec<u8>) {
        u64::from(*self).write_field(output);
    }
}

/// Keywords, which need no quotes.
impl Field for &str {
    fn write_field(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self.as_bytes());
    }
}

impl Field for Price {
    fn write_field(&self, output: &mut Vec<u8>) {
        (self.0 / Self::SCALE).write_field(output);
        // Adding the scale gives the fraction its leading zeros, after a 1 that becomes the decimal point.
        let point_index = output.len();
        (Self::SCALE + self.0 % Self::SCALE).write_field(output);
        output[point_index] = b'.';
    }
}

impl Field for Symbol {
    fn write_field(&self, output: &mut Vec<u8>) {
        let text = self.to_csv_field();
        // A spreadsheet may split at a semicolon or trim spaces.
        if text
            .bytes()
            .any(|byte| matches!(byte, b',' | b'"' | b';' | b' '))
        {
            output.extend_from_slice(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes());
        } else {
            output.extend_from_slice(text.as_bytes());
        }
    }
}

/// An id after `#`, so that a spreadsheet keeps it as text.
struct IdText(ClientOrderId);

impl Field for IdText {
    fn write_field(&self, output: &mut Vec<u8>) {
        output.push(b'#');
        self.0.write_field(output);
    }
}

impl Field for ClientOrderId {
    fn write_field(&self, output: &mut Vec<u8>) {
        self.0.write_field(output);
    }
}

impl<T: Field> Field for Option<T> {
    fn write_field(&self, output: &mut Vec<u8>) {
        self.iter().for_each(|value| value.write_field(output));
    }
}

macro_rules! write_row {
    ($output:expr; $($field:expr),+ $(,)?) => {{
        $(
            $field.write_field($output);
            $output.push(b',');
        )+
        $output.pop();
        $output.push(b'\n');
    }};
}

/// The columns whose content depends on the action.
#[derive(Default)]
struct Terms {
    action: &'static str,
    symbol: Option<Symbol>,
    side: Option<Side>,
    price: Option<Price>,
    quantity: Option<u64>,
    time_in_force: &'static str,
    original_id: Option<ClientOrderId>,
    options: &'static str,
}

fn extract_terms(row: &OrderRow) -> Terms {
    let (symbol, side) = row.target.unzip();
    match row.operation {
        Operation::New(order) => Terms {
            action: "new",
            symbol: Some(order.symbol),
            side: Some(order.side),
            price: order.price,
            quantity: Some(order.quantity.0),
            time_in_force: order.time_in_force.as_str(),
            original_id: None,
            options: match (order.is_post_only, order.self_trade_prevention) {
                (false, SelfTradePrevention::Off) => "",
                (false, prevention) => prevention.as_str(),
                (true, SelfTradePrevention::Off) => "post-only",
                (true, SelfTradePrevention::CancelIncoming) => "post-only cancel-incoming",
                (true, SelfTradePrevention::CancelResting) => "post-only cancel-resting",
                (true, SelfTradePrevention::CancelIncomingFirm) => "post-only cancel-incoming-firm",
                (true, SelfTradePrevention::CancelRestingFirm) => "post-only cancel-resting-firm",
            },
        },
        Operation::Cancel {
            original_client_order_id,
            ..
        } => Terms {
            action: "cancel",
            symbol,
            side,
            original_id: Some(original_client_order_id),
            ..Terms::default()
        },
        Operation::Replace(replacement) => {
            let open_quantity = find_open_quantity(&replacement, row);
            let includes_fills = replacement.includes_fills && open_quantity.is_none();
            Terms {
                action: "replace",
                symbol,
                side,
                price: Some(replacement.price),
                quantity: Some(open_quantity.unwrap_or(replacement.quantity).0),
                time_in_force: "",
                original_id: Some(replacement.original_client_order_id),
                options: match (row.sets_post_only, includes_fills) {
                    (false, false) => "",
                    (false, true) => "includes-fills",
                    (true, false) => "post-only",
                    (true, true) => "post-only includes-fills",
                },
            }
        }
        Operation::MassCancel {
            symbol,
            side,
            start,
        } => Terms {
            action: "mass_cancel",
            symbol,
            side,
            original_id: start,
            ..Terms::default()
        },
        _ => unreachable!("only trading operations have rows"),
    }
}

/// Returns the open quantity that a replace set, as the order flow format defines the column. It is `None` if the
/// replace was rejected or removed its order; the row then shows the request as it was sent.
fn find_open_quantity(replacement: &Replacement, row: &OrderRow) -> Option<Quantity> {
    let result = row.result.ok()?;
    let earlier_fills = Quantity(result.cumulative_quantity.0 - result.filled_quantity.0);
    Some(replacement.compute_open_quantity(earlier_fills)).filter(|quantity| quantity.0 > 0)
}

/// The text of the latest timestamp, which all rows of a batch share.
#[derive(Default)]
struct TimeCache {
    timestamp: Option<Timestamp>,
    text: String,
}

impl TimeCache {
    fn format_time(&mut self, timestamp: Timestamp) -> &str {
        if self.timestamp.replace(timestamp) != Some(timestamp) {
            self.text = format_time(timestamp);
        }
        &self.text
    }
}

/// Which files need text. The rows of both are counted in any case.
#[derive(Clone, Copy)]
pub(crate) struct TableSelection {
    pub has_orders: bool,
    pub has_trades: bool,
}

/// The lines that one [`Recording`] adds to the two files.
#[derive(Default)]
pub(crate) struct CsvText {
    pub orders: Vec<u8>,
    pub trades: Vec<u8>,
    pub counts: RowCounts,
    pub clock_steps: Vec<ClockStep>,
}

impl CsvText {
    pub fn from_recording(recording: Recording, selection: TableSelection) -> Self {
        let mut text = Self::default();
        let mut times = TimeCache::default();
        if selection.has_orders {
            text.orders
                .reserve(recording.requests.len() * ORDER_LINE_BYTES);
        }

        for row in recording.iter_orders() {
            text.counts.request_count += 1;
            if selection.has_orders {
                write_order(&row, recording.origin_us, &mut times, &mut text.orders);
            }
        }
        for row in recording.iter_trades() {
            text.counts.trade_count += 1;
            if selection.has_trades {
                write_trade(&row, &mut times, &mut text.trades);
            }
        }
        text.clock_steps = recording.clock_steps;
        text
    }
}

/// The fields follow `ORDER_COLUMNS`.
fn write_order(row: &OrderRow, origin_us: u64, times: &mut TimeCache, output: &mut Vec<u8>) {
    let context = &row.context;
    let terms = extract_terms(row);
    let id = row.operation.get_client_order_id();
    let reject_reason = row.result.err().map(|reason| serde_json::json!(reason));
    let quantities = row.result.unwrap_or_default();
    write_row!(output;
        row.monotonic_us.saturating_sub(origin_us),
        context.session.0,
        terms.action,
        id,
        terms.symbol,
        terms.side.map(Side::as_str),
        terms.price,
        terms.quantity,
        terms.time_in_force,
        terms.original_id,
        context.position.0,
        context.client.0,
        context.timestamp.0,
        if row.result.is_ok() { "accepted" } else { "rejected" },
        reject_reason.as_ref().and_then(serde_json::Value::as_str),
        quantities.filled_quantity.0,
        quantities.open_quantity.0,
        terms.options,
        times.format_time(context.timestamp),
        id.map(IdText),
        terms.original_id.map(IdText),
    );
}

/// The fields follow `TRADE_COLUMNS`.
fn write_trade(row: &TradeRow, times: &mut TimeCache, output: &mut Vec<u8>) {
    let taker = &row.taker.execution;
    let maker = &row.maker.execution;
    write_row!(output;
        taker.symbol,
        taker.price,
        taker.quantity.0,
        taker.side.as_str(),
        taker.session.0,
        taker.client_order_id,
        maker.session.0,
        maker.client_order_id,
        row.position.0,
        taker.timestamp.0,
        row.taker.client.0,
        row.maker.client.0,
        times.format_time(taker.timestamp),
        IdText(taker.client_order_id),
        IdText(maker.client_order_id),
    );
}
