//! Decodes a [`Recording`] into one row per executed request, per trade and per unrequested cancellation.

use std::ops::{AddAssign, Range};

use kestrel_book::{
    CancelCause, Cancellation, ClientTag, Date, Event, EventKind, Execution, ExtendedOperation,
    Liquidity, Operation, OperationResult, OrderChange, OrderResult, RejectReason, Request, Side,
    Symbol, TradeId,
};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Position, ReplicaId};
use kestrel_protocol::state_machine::{Audience, Context};

use crate::filter::RowFilter;
use crate::replay::{RecordedRequest, Recording};

/// The numbers of rows that some batches have in the CSV files, after the [`RowFilter`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowCounts {
    /// Executed orders, cancels, replaces and mass cancels, rejected ones included.
    pub request_count: u64,
    /// Fills, each counted once for both sides.
    pub trade_count: u64,
    /// Resting orders that something other than a cancel has removed.
    pub cancellation_count: u64,
    /// The rows of the positions file, or 0 without one.
    pub position_count: u64,
}

impl AddAssign for RowCounts {
    fn add_assign(&mut self, other: Self) {
        self.request_count += other.request_count;
        self.trade_count += other.trade_count;
        self.cancellation_count += other.cancellation_count;
        self.position_count += other.position_count;
    }
}

/// One new order, cancel, replace or mass cancel.
pub(crate) struct OrderRow {
    pub context: Context,
    pub monotonic_us: u64,
    pub operation: Operation,
    /// Whether it is a tagged replace that makes its order post-only.
    pub sets_post_only: bool,
    pub tag: ClientTag,
    pub result: Result<OrderResult, RejectReason>,
    /// Those of a new order, of the order that an accepted cancel or replace named, or the filter of a mass cancel.
    pub symbol: Option<Symbol>,
    pub side: Option<Side>,
}

/// Whose order an event concerns.
pub(crate) struct Party {
    pub client: ClientId,
    pub firm: ReplicaId,
    /// Empty for an order without a tag.
    pub tag: ClientTag,
}

/// One side of a trade.
pub(crate) struct TradeSide {
    pub party: Party,
    pub execution: Execution,
}

pub(crate) struct TradeRow {
    pub id: TradeId,
    pub trading_date: Date,
    pub taker: TradeSide,
    pub maker: TradeSide,
}

pub(crate) struct CancellationRow {
    pub position: Position,
    pub party: Party,
    pub cancellation: Cancellation,
}

#[derive(Default)]
pub(crate) struct EventRows {
    pub trades: Vec<TradeRow>,
    pub cancellations: Vec<CancellationRow>,
}

impl EventRows {
    fn add_trade(&mut self, position: Position, date: Date, taker: TradeSide, maker: TradeSide) {
        // An execution of the first rules has no id, and gets the one that later rules would give it.
        let previous = self.trades.last().map(|trade| trade.id);
        let previous = previous.filter(|id| id.position == position);
        let index = previous.map_or(1, |id| id.index + 1);
        self.trades.push(TradeRow {
            id: (taker.execution.trade_id).unwrap_or(TradeId { position, index }),
            trading_date: date,
            taker,
            maker,
        });
    }

    /// The update of a tagged order follows the trade or the cancellation that it describes.
    fn attach_tag(&mut self, change: OrderChange) {
        let (party, order) = match change {
            OrderChange::Filled {
                order, liquidity, ..
            } => {
                let trade = self.trades.last_mut().expect("the executions precede it");
                match liquidity {
                    Liquidity::Taker => (&mut trade.taker.party, order),
                    Liquidity::Maker => (&mut trade.maker.party, order),
                }
            }
            OrderChange::Canceled {
                order,
                cause: CancelCause::Unsolicited(_),
            } => {
                let row = self.cancellations.last_mut();
                (&mut row.expect("the cancellation precedes it").party, order)
            }
            _ => return,
        };
        party.tag = order.annotation.tag;
    }
}

/// The rows of `recording` that `filter` selects.
#[derive(Clone, Copy)]
pub(crate) struct RowSource<'a> {
    pub recording: &'a Recording,
    pub cluster: &'a Cluster,
    pub filter: &'a RowFilter,
}

impl RowSource<'_> {
    /// Yields the trading date, and the ranges of requests and of events, of each batch on a selected date.
    fn iter_batches(self) -> impl Iterator<Item = (Date, Range<usize>, Range<usize>)> {
        let mut request_start = 0;
        let mut event_start = 0;
        let batches = self.recording.batches.iter().map(move |batch| {
            let requests = std::mem::replace(&mut request_start, batch.request_end);
            let events = std::mem::replace(&mut event_start, batch.event_end);
            (
                batch.trading_date,
                requests..batch.request_end,
                events..batch.event_end,
            )
        });
        batches.filter(move |(date, ..)| self.filter.includes_date(*date))
    }

    pub fn iter_orders(self) -> impl Iterator<Item = OrderRow> {
        let filter = self.filter;
        self.iter_batches()
            .flat_map(move |(_, requests, _)| &self.recording.requests[requests])
            .filter(|request| filter.includes_firm(request.context.firm))
            .filter(|request| filter.includes_time(request.context.timestamp))
            .filter_map(move |request| self.decode_order(request))
            .filter(|row| {
                let covers_all =
                    matches!(row.operation, Operation::MassCancel { symbol: None, .. });
                covers_all || filter.includes_symbol(row.symbol)
            })
    }

    pub fn collect_event_rows(self) -> EventRows {
        let mut rows = EventRows::default();
        let mut taker = None;
        for (trading_date, _, events) in self.iter_batches() {
            for (audience, range) in &self.recording.events[events] {
                let Audience::Client(client) = *audience else {
                    continue;
                };
                let Event { position, kind } = self.decode_event(range);
                match kind {
                    EventKind::Execution(execution) => {
                        let party = self.create_party(client);
                        let side = TradeSide { party, execution };
                        match taker.take() {
                            None => taker = Some(side),
                            Some(taker) => rows.add_trade(position, trading_date, taker, side),
                        }
                    }
                    EventKind::Cancellation(cancellation) => {
                        rows.cancellations.push(CancellationRow {
                            position,
                            party: self.create_party(client),
                            cancellation,
                        });
                    }
                    EventKind::OrderUpdate(update) => rows.attach_tag(update.change),
                    _ => {}
                }
            }
        }
        self.apply_filter(&mut rows);
        rows
    }

    fn apply_filter(self, rows: &mut EventRows) {
        let filter = self.filter;
        rows.trades.retain(|TradeRow { taker, maker, .. }| {
            (filter.includes_firm(taker.party.firm) || filter.includes_firm(maker.party.firm))
                && filter.includes_symbol(Some(taker.execution.symbol))
                && filter.includes_time(taker.execution.timestamp)
        });
        rows.cancellations.retain(|row| {
            filter.includes_firm(row.party.firm)
                && filter.includes_symbol(Some(row.cancellation.symbol))
                && filter.includes_time(row.cancellation.timestamp)
        });
    }

    fn create_party(self, client: ClientId) -> Party {
        let firm = self.cluster.find_firm(client);
        Party {
            client,
            firm: firm.expect("the owner of an order is registered"),
            tag: ClientTag::default(),
        }
    }

    fn decode_event(self, range: &Range<usize>) -> Event {
        codec::decode(&self.recording.bytes[range.clone()]).expect("the book encoded the event")
    }

    /// Returns the symbol and side of the order that an accepted cancel or replace named.
    ///
    /// The request first updates that order's level. Only the removals of expired and similar orders can precede that,
    /// each with a cancellation and a depth update.
    fn find_target(self, request: &RecordedRequest) -> Option<(Symbol, Side)> {
        let mut follows_cancellation = false;
        for (_, range) in &self.recording.events[request.events.clone()] {
            match self.decode_event(range).kind {
                EventKind::Cancellation(_) => follows_cancellation = true,
                EventKind::Depth(update) if !std::mem::take(&mut follows_cancellation) => {
                    return Some((update.symbol, update.side));
                }
                _ => {}
            }
        }
        None
    }

    /// Returns `None` for a read, and for bytes that are no trading operation. Neither changes the book.
    fn decode_order(self, request: &RecordedRequest) -> Option<OrderRow> {
        let bytes = &self.recording.bytes;
        let operation_bytes = &bytes[request.operation.clone()];
        let (operation, sets_post_only, tag) =
            match Request::decode(operation_bytes, request.context.rules_version)? {
                Request::Basic(operation) => (operation, false, ClientTag::default()),
                Request::Extended(extended) => match *extended {
                    ExtendedOperation::Tagged(tagged) => {
                        (tagged.operation, tagged.replaces_as_post_only, tagged.tag)
                    }
                    _ => return None,
                },
            };

        let (symbol, side) = match operation {
            Operation::New(order) => (Some(order.symbol), Some(order.side)),
            Operation::MassCancel { symbol, side, .. } => (symbol, side),
            Operation::Cancel { .. } | Operation::Replace(_) => self.find_target(request).unzip(),
            // There is no wildcard, so that a new trading operation cannot be omitted from the record unnoticed.
            Operation::GetOrder(_)
            | Operation::ListOrders { .. }
            | Operation::GetDepth { .. }
            | Operation::SetClientLimits(_)
            | Operation::CancelClientOrders
            | Operation::ListSymbol(_)
            | Operation::HaltSymbol(_)
            | Operation::ResumeSymbol(_) => return None,
        };
        let result: OperationResult =
            codec::decode(&bytes[request.result.clone()]).expect("the book encoded the result");
        let result = result
            .get_reject_reason()
            .map_or_else(|| Ok(result.get_quantities()), Err);
        Some(OrderRow {
            context: request.context,
            monotonic_us: request.monotonic_us,
            operation,
            sets_post_only,
            tag,
            result,
            symbol,
            side,
        })
    }
}
