//! The CSV text of orders and trades. Only a symbol can hold text that a client chose.

use kestrel_book::{Operation, Price, SelfTradePrevention, Side, Symbol};
use kestrel_protocol::ids::Timestamp;

use super::rows::{OrderRow, Rows, TradeRow};

pub const ORDERS_HEADER: &str = "time_us,session,action,client_order_id,symbol,side,price,quantity,time_in_force,\
    original_client_order_id,position,client,timestamp_us,status,reject_reason,filled_quantity,open_quantity,options\n";
pub const TRADES_HEADER: &str = "symbol,price,quantity,taker_side,taker_session,taker_id,maker_session,maker_id,\
    position,timestamp_us,taker_client,maker_client\n";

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
    original_id: Option<u64>,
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
            },
        },
        Operation::Cancel {
            original_client_order_id,
            ..
        } => Terms {
            action: "cancel",
            symbol,
            side,
            original_id: Some(original_client_order_id.0),
            ..Terms::default()
        },
        Operation::Replace(replacement) => Terms {
            action: "replace",
            symbol,
            side,
            price: Some(replacement.price),
            quantity: Some(replacement.quantity.0),
            time_in_force: "",
            original_id: Some(replacement.original_client_order_id.0),
            options: if replacement.includes_fills {
                "includes-fills"
            } else {
                ""
            },
        }
        .convert_to_open_quantity(row),
        Operation::MassCancel {
            symbol,
            side,
            start,
        } => Terms {
            action: "mass_cancel",
            symbol,
            side,
            original_id: start.map(|id| id.0),
            ..Terms::default()
        },
        _ => unreachable!("only trading operations have rows"),
    }
}

impl Terms {
    /// Gives an accepted replace the open quantity that it set, as the order flow format defines the column.
    fn convert_to_open_quantity(self, row: &OrderRow) -> Self {
        let Ok(result) = row.result else { return self };
        let quantity =
            result.filled_quantity.0 + result.open_quantity.0 + result.canceled_quantity.0;
        Self {
            quantity: Some(quantity),
            options: "",
            ..self
        }
    }
}

/// Formats the rows of one orders file.
#[derive(Default)]
pub struct OrderFormatter {
    /// The timestamp of the file's first row. `time_us` counts from it, so that the file can be replayed as a trace.
    origin: Option<Timestamp>,
}

impl OrderFormatter {
    /// Replaces the content of `buffer` with the lines of `rows.orders`, and returns it.
    pub fn format_orders<'a>(&mut self, rows: &Rows, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        rows.orders
            .iter()
            .for_each(|row| self.write_order(row, buffer));
        buffer
    }

    fn write_order(&mut self, row: &OrderRow, output: &mut Vec<u8>) {
        let (context, terms) = (&row.context, extract_terms(row));
        let origin = *self.origin.get_or_insert(context.timestamp);
        let reject_reason = row.result.err().map(|reason| serde_json::json!(reason));
        let quantities = row.result.unwrap_or_default();
        write_row!(output;
            context.timestamp.0.saturating_sub(origin.0),
            context.session.0,
            terms.action,
            row.operation.get_client_order_id().map(|id| id.0),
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
        );
    }
}

/// Replaces the content of `buffer` with the lines of `rows.trades`, and returns it.
pub fn format_trades<'a>(rows: &Rows, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    rows.trades.iter().for_each(|row| write_trade(row, buffer));
    buffer
}

fn write_trade(row: &TradeRow, output: &mut Vec<u8>) {
    let TradeRow {
        position,
        taker: (taker_client, taker),
        maker: (maker_client, maker),
    } = row;
    write_row!(output;
        taker.symbol,
        taker.price,
        taker.quantity.0,
        taker.side.as_str(),
        taker.session.0,
        taker.client_order_id.0,
        maker.session.0,
        maker.client_order_id.0,
        position.0,
        taker.timestamp.0,
        taker_client.0,
        maker_client.0,
    );
}
