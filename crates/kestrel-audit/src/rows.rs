//! Decodes a [`Recording`] into one row per executed request and one per trade.

use std::ops::{AddAssign, Range};

use kestrel_book::{
    Event, EventKind, Execution, ExtendedOperation, Liquidity, Operation, OperationResult,
    OrderResult, RejectReason, Request, Side, Symbol,
};
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Position};
use kestrel_protocol::state_machine::Context;

use crate::replay::{RecordedRequest, Recording};

/// The numbers of rows that some batches have in the two CSV files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowCounts {
    /// Executed orders, cancels, replaces and mass cancels, rejected ones included.
    pub request_count: u64,
    /// Fills, each counted once for both sides.
    pub trade_count: u64,
}

impl AddAssign for RowCounts {
    fn add_assign(&mut self, other: Self) {
        self.request_count += other.request_count;
        self.trade_count += other.trade_count;
    }
}

/// One new order, cancel, replace or mass cancel.
pub(crate) struct OrderRow {
    pub context: Context,
    pub monotonic_us: u64,
    pub operation: Operation,
    /// Whether it is a tagged replace that makes its order post-only.
    pub sets_post_only: bool,
    pub result: Result<OrderResult, RejectReason>,
    /// The symbol and side of the order that an accepted cancel or replace named.
    pub target: Option<(Symbol, Side)>,
}

/// One side of a trade.
pub(crate) struct TradeSide {
    pub client: ClientId,
    pub execution: Execution,
}

pub(crate) struct TradeRow {
    pub position: Position,
    pub taker: TradeSide,
    pub maker: TradeSide,
}

impl Recording {
    pub fn iter_orders(&self) -> impl Iterator<Item = OrderRow> {
        self.requests
            .iter()
            .filter_map(|request| self.decode_order(request))
    }

    pub fn iter_trades(&self) -> impl Iterator<Item = TradeRow> {
        let mut taker = None;
        self.private_events
            .iter()
            .filter_map(move |(client, range)| {
                let event = self.decode_event(range);
                let EventKind::Execution(execution) = event.kind else {
                    return None;
                };

                let side = TradeSide {
                    client: *client,
                    execution,
                };
                if execution.liquidity == Liquidity::Taker {
                    taker = Some(side);
                    return None;
                }
                Some(TradeRow {
                    position: event.position,
                    taker: taker
                        .take()
                        .expect("the taker's execution precedes the maker's"),
                    maker: side,
                })
            })
    }

    fn decode_event(&self, range: &Range<usize>) -> Event {
        codec::decode(&self.bytes[range.clone()]).expect("the book encoded the event")
    }

    /// Returns `None` for a read, and for bytes that are no trading operation. Neither changes the book.
    fn decode_order(&self, request: &RecordedRequest) -> Option<OrderRow> {
        let bytes = &self.bytes[request.operation.clone()];
        let decoded = Request::decode(bytes, request.context.rules_version)?;
        let operation = decoded.get_operation()?;
        let sets_post_only = match decoded {
            Request::Basic(_) => false,
            Request::Extended(extended) => {
                matches!(*extended, ExtendedOperation::Tagged(tagged) if tagged.replaces_as_post_only)
            }
        };

        let target_event = match operation {
            Operation::New(_) | Operation::MassCancel { .. } => None,
            Operation::Cancel { .. } | Operation::Replace(_) => request.first_public_event.as_ref(),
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
        let target = match target_event.map(|range| self.decode_event(range).kind) {
            Some(EventKind::Depth(update)) => Some((update.symbol, update.side)),
            _ => None,
        };
        let result: OperationResult = codec::decode(&self.bytes[request.result.clone()])
            .expect("the book encoded the result");
        let result = result
            .get_reject_reason()
            .map_or_else(|| Ok(result.get_quantities()), Err);
        Some(OrderRow {
            sets_post_only,
            context: request.context,
            monotonic_us: request.monotonic_us,
            operation,
            result,
            target,
        })
    }
}
