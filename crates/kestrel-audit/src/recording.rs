//! What replayed batches did, in the engine's own encoding.
//!
//! The replay is sequential, and each byte that it writes for another thread costs it time. So it keeps only the events
//! and the outcomes, and the readers here pair those with the batches' requests. See `journal/audit-export.md`.

use std::ops::Range;
use std::sync::Arc;

use kestrel_book::{Date, Event, EventKind};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Position, ReplicaId, RulesVersion, SessionId};
use kestrel_protocol::request::{Action, Outcome, Request};
use kestrel_protocol::state_machine::{Audience, EventSink};

use crate::notice::ClockStep;

/// The first byte of a recorded event. The length follows in two bytes, and then the client of a private one in four.
const DEPTH_KIND: u8 = 0;
const PRIVATE_KIND: u8 = 1;

pub(crate) struct RecordedBatch {
    pub batch: Arc<Batch>,
    /// The primary of the latest view start that was replayed.
    pub primary: Option<ReplicaId>,
    /// False if its rows are in an earlier export.
    pub has_rows: bool,
    /// The rules under which it executed.
    pub rules_version: RulesVersion,
    /// The trading day of the positions before the first of `date_changes`.
    pub initial_date: Date,
    /// The first position of each later trading date in the batch.
    pub date_changes: Vec<(Position, Date)>,
    /// The trading day of each expiry, in the order of the events.
    pub expiry_dates: Vec<Date>,
    /// The batch's timestamp plus all earlier steps back, so that it never decreases.
    pub monotonic_us: u64,
    /// The positions that the batch's requests consumed.
    pub positions: Range<Position>,
    /// These two index `Recording::bytes`.
    pub events: Range<usize>,
    pub outcomes: Range<usize>,
}

impl RecordedBatch {
    pub fn get_trading_date(&self, position: Position) -> Date {
        let mut changes = self.date_changes.iter();
        let change = changes.rfind(|(first_position, _)| *first_position <= position);
        change.map_or(self.initial_date, |(_, date)| *date)
    }

    /// Iterates over the dates that its rows can have.
    pub fn iter_dates(&self) -> impl Iterator<Item = Date> {
        let later_dates = self.date_changes.iter().map(|(_, date)| date);
        let dates = later_dates.chain(&self.expiry_dates).copied();
        std::iter::once(self.initial_date).chain(dates)
    }
}

#[derive(Default)]
pub(crate) struct Recording {
    pub bytes: Vec<u8>,
    pub batches: Vec<RecordedBatch>,
    pub clock_steps: Vec<ClockStep>,
    /// The `monotonic_us` of the first row of the orders file, from which its column `time_us` counts.
    pub origin_us: u64,
    /// These two collect the fields of the next [`RecordedBatch`].
    pub date_changes: Vec<(Position, Date)>,
    pub expiry_dates: Vec<Date>,
}

/// A request that consumed a position. A retry and an administrative request do not.
pub(crate) struct ExecutedRequest<'a> {
    pub envelope_index: usize,
    pub client: ClientId,
    pub session: SessionId,
    pub position: Position,
    pub operation: &'a [u8],
    pub result: &'a [u8],
}

pub(crate) struct RecordedEvent<'a> {
    /// `None` for a depth update.
    pub client: Option<ClientId>,
    encoded: &'a [u8],
}

impl RecordedEvent<'_> {
    pub fn decode(&self) -> Event {
        codec::decode(self.encoded).expect("the book encoded the event")
    }

    pub fn get_position(&self) -> Position {
        codec::decode_prefix(&mut &*self.encoded).expect("an event begins with its position")
    }
}

/// Of the public events, the rows need only the trading dates.
impl EventSink for Recording {
    /// `find_target` would take such an update for that of the request at the same position.
    const NEEDS_ENDED_DEPTH: bool = false;

    #[inline(always)]
    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        let length = u16::try_from(event.len()).expect("an event has at most three tags");
        let [low, high] = length.to_le_bytes();
        match audience {
            Audience::PublicState => self.bytes.extend_from_slice(&[DEPTH_KIND, low, high]),
            Audience::Client(client) => {
                self.bytes.extend_from_slice(&[PRIVATE_KIND, low, high]);
                self.bytes.extend_from_slice(&client.0.to_le_bytes());
            }
            Audience::Public => {
                let Event { position, kind } =
                    codec::decode(event).expect("the book encoded the event");
                if let EventKind::MarketStatus(status) = kind {
                    self.date_changes.push((position, status.trading_date));
                }
                return;
            }
        }
        self.bytes.extend_from_slice(event);
    }

    fn record_expiry_date(&mut self, compute_date: impl FnOnce() -> u16) {
        self.expiry_dates.push(Date(compute_date()));
    }
}

/// Removes the next request from `body`. Returns `None` at its end, and at bytes that the rules do not decode.
pub(crate) fn take_request<'a>(
    body: &mut &'a [u8],
    rules_version: RulesVersion,
) -> Option<Request<'a>> {
    let mut remainder = *body;
    let request: Request<'_> = codec::decode_prefix(&mut remainder).ok()?;
    (request.get_first_rules_version() <= rules_version).then(|| {
        *body = remainder;
        request
    })
}

impl Recording {
    pub fn iter_events(&self, batch: &RecordedBatch) -> impl Iterator<Item = RecordedEvent<'_>> {
        let mut remainder = &self.bytes[batch.events.clone()];
        std::iter::from_fn(move || {
            let (&[kind, low, high], mut content) = remainder.split_first_chunk()?;
            let mut client = None;
            if kind == PRIVATE_KIND {
                let (id, encoded) = content.split_first_chunk()?;
                client = Some(ClientId(u32::from_le_bytes(*id)));
                content = encoded;
            }

            let encoded;
            (encoded, remainder) = content.split_at(u16::from_le_bytes([low, high]).into());
            Some(RecordedEvent { client, encoded })
        })
    }

    /// Passes each request of `recorded` that consumed a position to `visit`.
    ///
    /// The engine writes one outcome per request. That of a retry repeats an earlier position.
    pub fn visit_requests<'a>(
        &'a self,
        recorded: &'a RecordedBatch,
        mut visit: impl FnMut(ExecutedRequest<'a>),
    ) {
        let mut outcomes = &self.bytes[recorded.outcomes.clone()];
        let mut next_position = recorded.positions.start;
        for (envelope_index, envelope) in recorded.batch.envelopes.iter().enumerate() {
            let mut body = &envelope.get_body()[..];
            while let Some(request) = take_request(&mut body, recorded.rules_version) {
                let outcome = codec::decode_prefix(&mut outcomes).expect("the engine encoded it");
                if let Outcome::Executed { position, result } = outcome
                    && let Action::Execute(operation) = request.action
                    && position == next_position
                {
                    next_position = position.next();
                    visit(ExecutedRequest {
                        envelope_index,
                        client: envelope.get_client(),
                        session: request.session.id,
                        position,
                        operation,
                        result,
                    });
                }
            }
        }
        assert!(
            outcomes.is_empty() && next_position == recorded.positions.end,
            "the outcomes of batch {} must pair with its requests",
            recorded.batch.get_sequence()
        );
    }
}
