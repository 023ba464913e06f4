//! Replays batches, and turns what they did into one row per executed request and one per trade.
//!
//! The replay is sequential and so the bottleneck. It only copies bytes into a [`Recording`], which another thread
//! decodes into [`Rows`]. See `journal/audit-export.md`.

use std::cell::RefCell;
use std::ops::Range;

use kestrel_book::{
    Book, Event, EventKind, Execution, Liquidity, Operation, OperationResult, OrderResult,
    RejectReason, Side, Symbol,
};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::engine::Engine;
use kestrel_protocol::ids::{ClientId, Position};
use kestrel_protocol::state_machine::{Audience, Authority, Context, EventSink};

/// One new order, cancel, replace or mass cancel.
pub struct OrderRow {
    pub context: Context,
    pub operation: Operation,
    pub result: Result<OrderResult, RejectReason>,
    /// The symbol and side of the order that an accepted cancel or replace named.
    pub target: Option<(Symbol, Side)>,
}

pub struct TradeRow {
    pub position: Position,
    pub taker: (ClientId, Execution),
    pub maker: (ClientId, Execution),
}

pub struct Rows {
    pub orders: Vec<OrderRow>,
    pub trades: Vec<TradeRow>,
}

/// A request that consumed a position. The ranges index `Recording::bytes`.
struct RecordedRequest {
    context: Context,
    operation: Range<usize>,
    result: Range<usize>,
    /// For a cancel or replace, this is the depth update of the level that the order left.
    first_public_event: Option<Range<usize>>,
}

/// The encoded operations, results and events of some batches.
#[derive(Default)]
pub struct Recording {
    bytes: Vec<u8>,
    requests: Vec<RecordedRequest>,
    private_events: Vec<(ClientId, Range<usize>)>,
    /// Of the request that is executing.
    first_public_event: Option<Range<usize>>,
}

impl Recording {
    /// Executes and records `batch`, and returns its results digest. It passes `observe_request` whether each request
    /// consumed a position.
    pub fn replay_batch(
        &mut self,
        engine: &mut Engine<Book>,
        batch: &Batch,
        mut observe_request: impl FnMut(bool),
    ) -> Digest {
        let recording = RefCell::new(self);
        let execution = engine.execute_with_outcomes(batch, &mut Recorder(&recording), |outcome| {
            let mut recording = recording.borrow_mut();
            let first_public_event = recording.first_public_event.take();
            let applied = outcome
                .applied
                .filter(|applied| applied.context.authority == Authority::Client);
            observe_request(applied.is_some());
            if let Some(applied) = applied {
                let [operation, result] =
                    [applied.operation, applied.result].map(|it| recording.append_bytes(it));
                let context = applied.context;
                recording.requests.push(RecordedRequest {
                    context,
                    operation,
                    result,
                    first_public_event,
                });
            }
        });
        execution.results_digest
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }

    pub fn decode_rows(&self) -> Rows {
        let mut orders = Vec::with_capacity(self.requests.len());
        orders.extend(
            self.requests
                .iter()
                .filter_map(|request| self.decode_order(request)),
        );
        let (mut trades, mut taker) = (Vec::new(), None);
        for (client, range) in &self.private_events {
            let Event {
                position,
                kind: EventKind::Execution(execution),
            } = self.decode_event(range)
            else {
                continue;
            };
            match execution.liquidity {
                Liquidity::Taker => taker = Some((*client, execution)),
                Liquidity::Maker => {
                    let taker = taker
                        .take()
                        .expect("the taker's execution precedes the maker's");
                    trades.push(TradeRow {
                        position,
                        taker,
                        maker: (*client, execution),
                    });
                }
            }
        }
        Rows { orders, trades }
    }

    fn decode_event(&self, range: &Range<usize>) -> Event {
        codec::decode(&self.bytes[range.clone()]).expect("the book encoded the event")
    }

    /// Returns `None` for a read, and for bytes that are no trading operation. Neither changes the book.
    fn decode_order(&self, request: &RecordedRequest) -> Option<OrderRow> {
        let operation = codec::decode(&self.bytes[request.operation.clone()]).ok()?;
        let target_event = match operation {
            Operation::New(_) | Operation::MassCancel { .. } => None,
            Operation::Cancel { .. } | Operation::Replace(_) => request.first_public_event.as_ref(),
            _ => return None,
        };
        let target = match target_event.map(|range| self.decode_event(range).kind) {
            Some(EventKind::Depth(update)) => Some((update.symbol, update.side)),
            _ => None,
        };
        let result = match codec::decode(&self.bytes[request.result.clone()])
            .expect("the book encoded the result")
        {
            OperationResult::Rejected(reason) => Err(reason),
            result => Ok(result.get_quantities()),
        };
        Some(OrderRow {
            context: request.context,
            operation,
            result,
            target,
        })
    }
}

struct Recorder<'a, 'b>(&'a RefCell<&'b mut Recording>);

impl EventSink for Recorder<'_, '_> {
    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        let mut recording = self.0.borrow_mut();
        if let Audience::Client(client) = audience {
            let range = recording.append_bytes(event);
            recording.private_events.push((client, range));
        } else if recording.first_public_event.is_none() {
            recording.first_public_event = Some(recording.append_bytes(event));
        }
    }
}
