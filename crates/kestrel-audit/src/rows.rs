//! Decodes a [`Recording`] into one row per executed request, per trade and per unrequested cancellation.

use std::iter::Peekable;
use std::ops::AddAssign;
use std::sync::Arc;

use foldhash::HashMap;
use kestrel_book::{
    CancelCause, CancelReason, Cancellation, ClientTag, Date, Event, EventKind, Execution,
    ExtendedOperation, Liquidity, Operation, OperationResult, OrderChange, OrderResult,
    RejectReason, Request, Side, Symbol, TradeId,
};
use kestrel_config::ClusterDirectory;
use kestrel_labels::{LabelKeyring, find_encrypting_client};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Position, ReplicaId, RulesVersion, SessionId, Timestamp};

use crate::filter::RowFilter;
use crate::recording::{ExecutedRequest, RecordedBatch, RecordedEvent, Recording};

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
    pub party: Party,
    pub session: SessionId,
    pub position: Position,
    pub timestamp: Timestamp,
    pub monotonic_us: u64,
    pub operation: Operation,
    /// Whether it is a tagged replace that makes its order post-only.
    pub sets_post_only: bool,
    pub result: Result<OrderResult, RejectReason>,
    /// The symbol and side of a new order, of the order that an accepted cancel or replace named, or the filter of a mass cancel.
    pub symbol: Option<Symbol>,
    pub side: Option<Side>,
}

/// Whose request or order a row concerns.
pub(crate) struct Party {
    pub client: ClientId,
    pub firm: ReplicaId,
    /// Empty for an order without a tag.
    pub tag: ClientTag,
    pub label_keys: LabelKeys,
}

/// The label keys that an exporter needs to show some labels.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum LabelKeys {
    #[default]
    None,
    /// The only key of this client.
    One(ClientId),
    Several,
}

impl LabelKeys {
    pub fn add_keys(&mut self, other: Self) {
        *self = match (*self, other) {
            (keys, Self::None) | (Self::None, keys) => keys,
            (left, right) if left == right => left,
            _ => Self::Several,
        };
    }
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
    pub trading_date: Date,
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

/// Returns the symbol and side of the order that the accepted cancel or replace at `position` named. It consumes
/// `events` up to that order's depth update.
///
/// The request first updates that order's level. Only removals, such as of expired orders, can precede that at the same
/// position, each with a cancellation and a depth update.
fn find_target<'a>(
    events: &mut Peekable<impl Iterator<Item = RecordedEvent<'a>>>,
    position: Position,
) -> Option<(Symbol, Side)> {
    while events
        .next_if(|event| event.get_position() < position)
        .is_some()
    {}

    let mut follows_cancellation = false;
    while let Some(event) = events.next_if(|event| event.get_position() == position) {
        match event.decode().kind {
            EventKind::Cancellation(_) => follows_cancellation = true,
            EventKind::Depth(update) if !std::mem::take(&mut follows_cancellation) => {
                return Some((update.symbol, update.side));
            }
            _ => {}
        }
    }
    None
}

/// Decodes the rows that `filter` selects.
pub(crate) struct RowDecoder {
    pub cluster: Arc<Cluster>,
    pub filter: RowFilter,
    /// `Cluster::find_firm` searches these clients linearly.
    genesis_firms: HashMap<ClientId, ReplicaId>,
    keyring: LabelKeyring,
}

impl RowDecoder {
    pub fn new(cluster: &Arc<Cluster>, filter: &RowFilter) -> Self {
        let clients = cluster.genesis.clients.iter();
        Self {
            cluster: cluster.clone(),
            filter: filter.clone(),
            keyring: LabelKeyring::new(
                cluster.clone(),
                filter.key_directory.as_ref().map(ClusterDirectory::new),
            ),
            genesis_firms: clients.map(|entry| (entry.id, entry.firm)).collect(),
        }
    }

    fn iter_batches<'a>(
        &self,
        recording: &'a Recording,
    ) -> impl Iterator<Item = &'a RecordedBatch> {
        recording.batches.iter().filter(|recorded| {
            recorded.has_rows
                && recorded
                    .iter_dates()
                    .any(|date| self.filter.includes_date(date))
                && self.filter.includes_time(recorded.batch.timestamp)
        })
    }

    pub fn visit_orders(&self, recording: &Recording, mut visit: impl FnMut(OrderRow)) {
        for batch in self.iter_batches(recording) {
            let mut events = recording.iter_events(batch).peekable();
            recording.visit_requests(batch, |request| {
                let party = self.create_party(request.client);
                let date = batch.get_trading_date(request.position);
                if !self.filter.includes_firm(party.firm) || !self.filter.includes_date(date) {
                    return;
                }
                let find_own_target = || find_target(&mut events, request.position);
                let Some(mut row) = decode_order(batch, &request, party, find_own_target) else {
                    return;
                };

                let covers_all =
                    matches!(row.operation, Operation::MassCancel { symbol: None, .. });
                if covers_all || self.filter.includes_symbol(row.symbol) {
                    self.decrypt_labels(&mut row.party);
                    visit(row);
                }
            });
        }
    }

    /// With `is_undated`, the expiries at a close belong to the next trading day, as in the files of release 0.2.0.
    pub fn collect_event_rows(&self, recording: &Recording, is_undated: bool) -> EventRows {
        let mut rows = EventRows::default();
        let mut taker = None;
        for batch in self.iter_batches(recording) {
            let has_expiry_dates = !is_undated || batch.rules_version > RulesVersion::V2;
            let mut expiry_dates = batch.expiry_dates.iter();
            for event in recording.iter_events(batch) {
                let Some(client) = event.client else {
                    continue;
                };
                let Event { position, kind } = event.decode();
                let mut trading_date = batch.get_trading_date(position);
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
                        if cancellation.reason == CancelReason::Expired && has_expiry_dates {
                            trading_date =
                                *expiry_dates.next().expect("the book dates every expiry");
                        }
                        rows.cancellations.push(CancellationRow {
                            trading_date,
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

        for trade in &mut rows.trades {
            self.decrypt_labels(&mut trade.taker.party);
            self.decrypt_labels(&mut trade.maker.party);
        }
        for row in &mut rows.cancellations {
            self.decrypt_labels(&mut row.party);
        }
        rows
    }

    /// A tag that one client has copied from another stays encrypted.
    fn decrypt_labels(&self, party: &mut Party) {
        if find_encrypting_client(&party.tag) == Some(party.client) {
            self.keyring.decrypt_tag(&mut party.tag);
            // A new firm key gives each of the firm's clients a further label key.
            let index = party.firm.to_index();
            let has_initial_keys = self.cluster.get_latest_membership().entries[index]
                .member
                .firm_key
                == self.cluster.genesis.members[index].firm_key;
            party.label_keys = if has_initial_keys {
                LabelKeys::One(party.client)
            } else {
                LabelKeys::Several
            };
        }
    }

    fn apply_filter(&self, rows: &mut EventRows) {
        let filter = &self.filter;
        rows.trades.retain(
            |TradeRow {
                 taker,
                 maker,
                 trading_date,
                 ..
             }| {
                filter.includes_date(*trading_date)
                    && (filter.includes_firm(taker.party.firm)
                        || filter.includes_firm(maker.party.firm))
                    && filter.includes_symbol(Some(taker.execution.symbol))
            },
        );
        rows.cancellations.retain(|row| {
            filter.includes_date(row.trading_date)
                && filter.includes_firm(row.party.firm)
                && filter.includes_symbol(Some(row.cancellation.symbol))
        });
    }

    fn create_party(&self, client: ClientId) -> Party {
        let firm = self.genesis_firms.get(&client).copied();
        let firm = firm.or_else(|| self.cluster.find_firm(client));
        Party {
            client,
            firm: firm.expect("only a registered client executes requests"),
            tag: ClientTag::default(),
            label_keys: LabelKeys::None,
        }
    }
}

/// Returns `None` for a read, and for bytes that are no trading operation. Neither changes the book.
fn decode_order(
    recorded: &RecordedBatch,
    request: &ExecutedRequest<'_>,
    mut party: Party,
    find_own_target: impl FnOnce() -> Option<(Symbol, Side)>,
) -> Option<OrderRow> {
    let decoded = Request::decode(request.operation, recorded.rules_version)?;
    let operation = decoded.get_operation()?;
    let mut sets_post_only = false;
    if let Request::Extended(extended) = decoded
        && let ExtendedOperation::Tagged(tagged) = *extended
    {
        sets_post_only = tagged.replaces_as_post_only;
        party.tag = tagged.tag;
    }

    let (symbol, side) = match operation {
        Operation::New(order) => (Some(order.symbol), Some(order.side)),
        Operation::MassCancel { symbol, side, .. } => (symbol, side),
        Operation::Cancel { .. } | Operation::Replace(_) => find_own_target().unzip(),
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
        codec::decode(request.result).expect("the book encoded the result");
    let result = result
        .get_reject_reason()
        .map_or_else(|| Ok(result.get_quantities()), Err);
    Some(OrderRow {
        party,
        session: request.session,
        position: request.position,
        timestamp: recorded.batch.timestamp,
        monotonic_us: recorded.monotonic_us,
        operation,
        sets_post_only,
        result,
        symbol,
        side,
    })
}
