//! The CSV text of orders, trades and cancellations.

use kestrel_book::{
    ClientOrderId, Operation, Price, Quantity, Replacement, SelfTradePrevention, Side, TimeInForce,
};
use kestrel_labels::find_encrypting_client;
use kestrel_protocol::ids::Timestamp;

use super::columns::{TABLE_COUNT, Table};
use super::fields::{Displayed, Field, IdText, Variant, read_labels, write_row};
use super::positions::Positions;
use crate::filter::RowFilter;
use crate::notice::{ClockStep, format_time};
use crate::recording::Recording;
use crate::rows::{
    CancellationRow, LabelKeys, OrderRow, Party, RowCounts, RowDecoder, TradeRow, TradeSide,
};

/// A little more than the usual line of the orders file.
const ORDER_LINE_BYTES: usize = 184;

/// The columns whose content depends on the action.
#[derive(Default)]
struct Terms {
    action: &'static str,
    price: Option<Price>,
    quantity: Option<u64>,
    time_in_force: Option<TimeInForce>,
    original_id: Option<ClientOrderId>,
    options: [&'static str; 2],
    is_short_sale: bool,
}

fn select_word(condition: bool, word: &'static str) -> &'static str {
    if condition { word } else { "" }
}

fn extract_terms(row: &OrderRow) -> Terms {
    match row.operation {
        Operation::New(order) => {
            let prevention = order.self_trade_prevention;
            Terms {
                action: "new",
                price: order.price,
                quantity: Some(order.quantity.0),
                time_in_force: Some(order.time_in_force),
                original_id: None,
                options: [
                    select_word(order.is_post_only, "post-only"),
                    select_word(prevention != SelfTradePrevention::Off, prevention.as_str()),
                ],
                is_short_sale: order.is_short_sale,
            }
        }
        Operation::Cancel {
            original_client_order_id,
            ..
        } => Terms {
            action: "cancel",
            original_id: Some(original_client_order_id),
            ..Terms::default()
        },
        Operation::Replace(replacement) => {
            let open_quantity = find_open_quantity(&replacement, row);
            let includes_fills = replacement.includes_fills && open_quantity.is_none();
            Terms {
                action: "replace",
                price: Some(replacement.price),
                quantity: Some(open_quantity.unwrap_or(replacement.quantity).0),
                original_id: Some(replacement.original_client_order_id),
                options: [
                    select_word(row.sets_post_only, "post-only"),
                    select_word(includes_fills, "includes-fills"),
                ],
                ..Terms::default()
            }
        }
        Operation::MassCancel { start, .. } => Terms {
            action: "mass_cancel",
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

/// Which rows need text. The selected rows of the other tables are only counted.
#[derive(Clone, Copy)]
pub(crate) struct RowSelection<'a> {
    pub decoder: &'a RowDecoder,
    /// Indexed by [`Table`].
    pub has_table: [bool; TABLE_COUNT],
    /// Whether the cancellations file lacks the column `trading_date`.
    pub has_undated_cancellations: bool,
}

/// What one [`Recording`] adds to the files.
#[derive(Default)]
pub(crate) struct CsvText {
    pub orders: Vec<u8>,
    pub trades: Vec<u8>,
    pub cancellations: Vec<u8>,
    /// Indexed by [`Table`]: for each party of each row, what explains `\encrypted` in place of its labels.
    pub label_keys: [Vec<LabelKeys>; TABLE_COUNT],
    pub positions: Positions,
    pub counts: RowCounts,
    pub clock_steps: Vec<ClockStep>,
}

impl CsvText {
    pub fn from_recording(mut recording: Recording, selection: RowSelection<'_>) -> Self {
        let mut text = Self {
            clock_steps: std::mem::take(&mut recording.clock_steps),
            ..Self::default()
        };
        let has_table = |table: Table| selection.has_table[table as usize];
        let decoder = selection.decoder;
        let filter = &decoder.filter;

        let mut times = TimeCache::default();
        if has_table(Table::Orders) {
            let positions = recording.batches.iter().map(|batch| &batch.positions);
            let request_count: u64 = positions.map(|range| range.end.0 - range.start.0).sum();
            text.orders
                .reserve(request_count as usize * ORDER_LINE_BYTES);
        }
        decoder.visit_orders(&recording, |row| {
            text.counts.request_count += 1;
            if has_table(Table::Orders) {
                write_order(&row, recording.origin_us, &mut times, &mut text.orders);
                text.add_label_keys(Table::Orders, Some(&row.party));
            }
        });

        let rows = decoder.collect_event_rows(&recording, selection.has_undated_cancellations);
        text.counts.trade_count = rows.trades.len() as u64;
        text.counts.cancellation_count = rows.cancellations.len() as u64;
        for row in &rows.trades {
            if has_table(Table::Trades) {
                write_trade(row, filter, &mut times, &mut text.trades);
                for party in [&row.taker.party, &row.maker.party] {
                    let party = Some(party).filter(|party| filter.includes_firm(party.firm));
                    text.add_label_keys(Table::Trades, party);
                }
            }
            if has_table(Table::Positions) {
                text.positions.add_trade(row, filter);
            }
        }
        if has_table(Table::Cancellations) {
            for row in &rows.cancellations {
                write_cancellation(row, &mut times, &mut text.cancellations);
                text.add_label_keys(Table::Cancellations, Some(&row.party));
            }
        }
        text
    }

    /// A tag that is still encrypted shows nothing about the keys of the exporter.
    fn add_label_keys(&mut self, table: Table, party: Option<&Party>) {
        self.label_keys[table as usize].push(match party {
            Some(party) if find_encrypting_client(&party.tag).is_some() => LabelKeys::Several,
            Some(party) => party.label_keys,
            None => LabelKeys::None,
        });
    }
}

/// The fields follow `ORDER_COLUMNS`.
fn write_order(row: &OrderRow, origin_us: u64, times: &mut TimeCache, output: &mut Vec<u8>) {
    let terms = extract_terms(row);
    let id = row.operation.get_client_order_id();
    let quantities = row.result.unwrap_or_default();
    let (cl_ord_id, account) = read_labels::<&[u8]>(&row.party.tag);
    write_row!(output;
        row.monotonic_us.saturating_sub(origin_us),
        row.session.0,
        terms.action,
        id,
        row.symbol,
        row.side.map(Side::as_str),
        terms.price,
        terms.quantity,
        terms.time_in_force,
        terms.original_id,
        row.position.0,
        row.party.client.0,
        row.timestamp.0,
        if row.result.is_ok() { "accepted" } else { "rejected" },
        row.result.err().map(Variant),
        quantities.filled_quantity.0,
        quantities.open_quantity.0,
        terms.options,
        times.format_time(row.timestamp),
        id.map(IdText),
        terms.original_id.map(IdText),
        u32::from(row.party.firm.0),
        cl_ord_id,
        account,
        select_word(terms.is_short_sale, "short"),
    );
}

/// The fields follow `TRADE_COLUMNS`. Those of a side that `filter` excludes are empty.
fn write_trade(row: &TradeRow, filter: &RowFilter, times: &mut TimeCache, output: &mut Vec<u8>) {
    let trade = &row.taker.execution;
    let sides = [&row.taker, &row.maker]
        .map(|side| Some(side).filter(|side| filter.includes_firm(side.party.firm)));
    let sessions = sides.map(|side| Some(side?.execution.session.0));
    let ids = sides.map(|side| Some(side?.execution.client_order_id));
    let clients = sides.map(|side| Some(side?.party.client.0));
    let firms = sides.map(|side| Some(u32::from(side?.party.firm.0)));
    let [
        (taker_cl_ord_id, taker_account),
        (maker_cl_ord_id, maker_account),
    ] = sides.map(|side| {
        side.map(|side| read_labels::<&[u8]>(&side.party.tag))
            .unzip()
    });
    let is_short_sale = |side: &TradeSide| side.execution.is_short_sale;

    write_row!(output;
        trade.symbol,
        trade.price,
        trade.quantity.0,
        trade.side.as_str(),
        sessions[0],
        ids[0],
        sessions[1],
        ids[1],
        row.id.position.0,
        trade.timestamp.0,
        clients[0],
        clients[1],
        times.format_time(trade.timestamp),
        ids[0].map(IdText),
        ids[1].map(IdText),
        Displayed(row.id),
        Displayed(row.trading_date),
        firms[0],
        firms[1],
        taker_cl_ord_id,
        maker_cl_ord_id,
        taker_account,
        maker_account,
        select_word(sides.into_iter().flatten().any(is_short_sale), "short"),
    );
}

/// The fields follow `CANCELLATION_COLUMNS`.
fn write_cancellation(row: &CancellationRow, times: &mut TimeCache, output: &mut Vec<u8>) {
    let order = &row.cancellation;
    let (cl_ord_id, account) = read_labels::<&[u8]>(&row.party.tag);
    write_row!(output;
        row.position.0,
        order.timestamp.0,
        times.format_time(order.timestamp),
        Variant(order.reason),
        u32::from(row.party.firm.0),
        row.party.client.0,
        order.session.0,
        order.client_order_id,
        IdText(order.client_order_id),
        cl_ord_id,
        account,
        order.symbol,
        order.side.as_str(),
        order.price,
        order.canceled_quantity.0,
        order.cumulative_quantity.0,
        Displayed(row.trading_date),
    );
}
