//! The interface of the replicated application.

use serde::{Deserialize, Serialize};

use crate::codec::DecodeError;
use crate::ids::{ClientId, Position, ReplicaId, RulesVersion, Sequence, SessionId, Timestamp};
use crate::quota::{BookUsage, QuotaHolder, Quotas};
use crate::stream::HistoryStart;

/// On whose authority an operation executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Authority {
    /// The client's own.
    Client,
    /// The authority of the firm that owns `Context::client`.
    Firm(ReplicaId),
    /// The authority of `2f + 1` firms.
    Quorum,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Context {
    pub client: ClientId,
    /// The firm that owns `client`.
    pub firm: ReplicaId,
    pub session: SessionId,
    pub authority: Authority,
    pub position: Position,
    pub timestamp: Timestamp,
    /// The rules of the batch.
    pub rules_version: RulesVersion,
}

/// What the application learns of a batch before its requests execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchContext {
    /// The next unused position.
    pub position: Position,
    /// It can be below that of the previous batch.
    pub timestamp: Timestamp,
    pub rules_version: RulesVersion,
    /// How far `timestamp` can be from the clock of a correct replica.
    pub clock_skew_max_us: u64,
}

/// Who may read an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Audience {
    Public,
    /// Public too, for frequent changes of state that a request can also read, such as market depth. They form a
    /// stream of their own, with a shorter retention.
    PublicState,
    Client(ClientId),
}

impl Audience {
    /// Equals [`crate::codec::encode_into`], without its call for each field.
    #[inline]
    pub fn encode_into(self, output: &mut Vec<u8>) {
        match self {
            Self::Public => output.push(0),
            Self::PublicState => output.push(1),
            Self::Client(client) => {
                output.push(2);
                crate::varint::write_varint(client.0.into(), output);
            }
        }
    }
}

/// Receives the events of executed operations.
pub trait EventSink {
    /// When false, the state machine need not compute events.
    const IS_ENABLED: bool = true;
    /// When false, the state machine omits the depth updates for orders that have ended and await removal.
    const NEEDS_ENDED_DEPTH: bool = true;

    fn emit_event(&mut self, audience: Audience, event: &[u8]);

    /// Called before the event of each expiry, for the trade record. `compute_date` returns the day to which that
    /// belongs, in days since 1970.
    fn record_expiry_date(&mut self, _compute_date: impl FnOnce() -> u16) {}

    /// Called by the engine before the events of the batch with `sequence`.
    fn begin_batch(&mut self, _sequence: Sequence) {}

    /// Called by the engine after the events of that batch. If `is_checkpoint`, a restart may not execute this batch
    /// or an earlier one again.
    fn end_batch(&mut self, _timestamp: Timestamp, _is_checkpoint: bool) {}

    /// Called when `client` is revoked, before any later event, and for each revoked client of an installed state.
    fn note_revocation(&mut self, _client: ClientId) {}

    /// Called between batches with the histories that recoveries have begun, or with `None` while the last has no id.
    fn note_history_starts(&mut self, _starts: Option<&[HistoryStart]>) {}

    /// Returns the write that must finish before the latest checkpoint is stored, if there is one.
    fn take_pending_write(&mut self) -> Option<PendingWrite> {
        None
    }
}

/// Blocks until a write has finished.
pub type PendingWrite = Box<dyn FnOnce() + Send>;

/// Discards events.
pub struct NoEvents;

impl EventSink for NoEvents {
    const IS_ENABLED: bool = false;

    fn emit_event(&mut self, _: Audience, _: &[u8]) {}
}

/// Whether an instance keeps an undo log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Executes batches before they are final, and can roll them back. It writes no snapshots.
    Speculative,
    /// Executes final batches only, keeps no undo log, and writes snapshots.
    Final,
}

/// An index into the undo log. It stays valid when earlier entries are discarded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UndoMark(pub u64);

/// The work that every request may do without a charge. One unit is about one record that it changes, or 0.15 us.
pub const FREE_WORK_UNITS: u64 = 8;
/// The work beyond which one request delays the other clients noticeably, by over a millisecond.
pub const STALL_WORK_UNITS: u64 = 8192;

/// What is known of an operation's work before it executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkClass {
    /// At most [`FREE_WORK_UNITS`]. It is never throttled.
    Ordinary,
    Costly,
    /// It may change more than [`STALL_WORK_UNITS`] records.
    Stalling,
}

/// Returns the firm of a registered client.
pub type FindFirm<'a> = dyn Fn(ClientId) -> Option<ReplicaId> + 'a;

/// A deterministic application. Its state uses no floats, clocks or hash-order iteration.
pub trait StateMachine: Sized + Send + 'static {
    /// What [`Self::prepare`] passes to [`Self::execute_prepared`]. It is `()` for an application without prefetching.
    type Prepared: Default;

    /// Creates the initial state from `Genesis::application`.
    fn create(configuration: &[u8], mode: Mode) -> Result<Self, DecodeError>;

    /// Applies the passage of time, in bounded work. From rules version 2 on, it is called before each batch's requests.
    fn begin_batch(&mut self, _batch: &BatchContext, _events: &mut impl EventSink) {}

    /// Executes any bytes without panicking, and appends at most `RESULT_BYTES_MAX` bytes to `result`. It must
    /// leave the earlier contents of `result` as they are.
    fn execute(
        &mut self,
        context: &Context,
        operation: &[u8],
        result: &mut Vec<u8>,
        events: &mut impl EventSink,
    );

    /// Returns whether `operation` only withdraws or guards earlier ones, and has a short result. It then executes even
    /// when the client has no room for further results.
    fn is_cancellation(operation: &[u8], rules_version: RulesVersion) -> bool;

    /// Returns whether `operation` changes nothing that an answer shows, so that it needs no session and may execute repeatedly.
    fn is_read(_operation: &[u8], _rules_version: RulesVersion) -> bool {
        false
    }

    /// Returns whether a quorum's operation `executed` alters the state to which `pending` applies. From rules version 4 on,
    /// the engine then discards the approvals of `pending`.
    fn supersedes(_executed: &[u8], _pending: &[u8], _rules_version: RulesVersion) -> bool {
        false
    }

    /// Decodes `operation` into `prepared`, which holds the remains of another operation.
    fn prepare(
        _client: ClientId,
        _session: SessionId,
        _operation: &[u8],
        _prepared: &mut Self::Prepared,
    ) {
    }

    /// Hints that these operations execute next, so that their cache misses can overlap. It changes no result.
    fn prefetch(&mut self, _operations: &[Self::Prepared]) {}

    /// Has the effect of [`Self::execute`], for an `operation` that was passed to [`Self::prepare`].
    fn execute_prepared(
        &mut self,
        context: &Context,
        operation: &[u8],
        _prepared: &Self::Prepared,
        result: &mut Vec<u8>,
        events: &mut impl EventSink,
    ) {
        self.execute(context, operation, result, events);
    }

    /// Classifies `operation` in the current state, in about the time of an ordinary operation.
    fn classify_work(&self, _context: &Context, _operation: &[u8]) -> WorkClass {
        WorkClass::Ordinary
    }

    /// Equals [`Self::classify_work`] from rules version 2 on, for an `operation` that was passed to [`Self::prepare`].
    fn classify_prepared(
        &self,
        context: &Context,
        operation: &[u8],
        _prepared: &Self::Prepared,
    ) -> WorkClass {
        self.classify_work(context, operation)
    }

    /// Returns whether an `operation` of [`WorkClass::Stalling`] does reach more than [`STALL_WORK_UNITS`] records. It reads
    /// up to that many.
    fn confirm_stall(&self, _context: &Context, _operation: &[u8]) -> bool {
        true
    }

    /// Returns the work units of the operation that has executed last. They depend only on the replicated state.
    fn get_work_units(&self) -> u64 {
        0
    }

    /// Replaces the quotas of `holder`, which begin as [`Quotas::UNLIMITED`] and apply from rules version 2 on. They are
    /// the engine's state: it sets them again after a restore and after a rollback.
    fn set_quotas(&mut self, _holder: QuotaHolder, _quotas: &Quotas) {}

    fn get_usage(&self, _holder: QuotaHolder) -> BookUsage {
        BookUsage::default()
    }

    /// Returns whether `operation`, under `Authority::Firm`, only cancels all of its client's orders.
    fn is_client_cancellation(_operation: &[u8]) -> bool {
        false
    }

    /// Frees the state that only the revoked `client` could use.
    fn release_client(&mut self, _firm: ReplicaId, _client: ClientId) {}

    /// Ends all orders of the client of `context`. None of them trades afterwards, and [`Self::begin_batch`] removes them.
    fn cancel_all_orders(&mut self, _context: &Context, _events: &mut impl EventSink) {}

    /// Returns whether [`Self::begin_batch`] has work left, for which an idle primary proposes empty batches.
    fn has_pending_work(&self) -> bool {
        false
    }

    fn get_undo_mark(&self) -> UndoMark;

    /// Reverts everything that was executed after `mark`.
    fn roll_back(&mut self, mark: UndoMark);

    /// Discards the undo entries before `mark`.
    fn discard_undo(&mut self, mark: UndoMark);

    /// Appends the state to `output`. Instances in `Mode::Final` that have executed the same history write the same
    /// bytes, whichever snapshot each was restored from.
    fn write_snapshot(&self, output: &mut Vec<u8>);

    /// Begins to append what [`Self::write_snapshot`] would append now. It needs `Mode::Final`.
    fn begin_snapshot(&mut self, output: &mut Vec<u8>) {
        self.write_snapshot(output);
    }

    /// Appends up to `record_count_max` further records of the snapshot that has begun last, whatever has executed
    /// since. Returns whether it is complete.
    fn continue_snapshot(&mut self, _record_count_max: u32, _output: &mut Vec<u8>) -> bool {
        true
    }

    fn restore(snapshot: &[u8], mode: Mode, find_firm: &FindFirm<'_>) -> Result<Self, DecodeError>;
}
