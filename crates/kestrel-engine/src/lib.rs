//! Executes batches: the client registry, the sessions with their reply caches, and the application.
//!
//! The engine is deterministic, and no batch content makes it panic. In [`Mode::Speculative`] it keeps an undo log
//! for rollback. In [`Mode::Final`] it writes the snapshots of checkpoints.

#![deny(clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod administration;
mod approvals;
mod cache;
mod capacity;
mod clients;
mod closings;
mod configuration;
mod encoding;
mod execution;
mod firm_suspension;
mod lifecycle;
mod listings;
mod observation;
mod pipeline;
mod quorum_changes;
mod reconfiguration;
mod recovery;
mod reply;
mod result_channel;
mod rules;
mod sessions;
mod snapshot;
mod stateless;
mod transitions;
mod undo;
pub mod work;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::approvals::APPROVAL_LIFETIME_US;
use self::approvals::Approvals;
pub use self::capacity::{LEASE_SESSIONS_PER_FIRM_MAX, RESERVE_DIVISOR, RESERVED_SESSION_COUNT};
use self::clients::{ClientIndex, ClientRegistry};
pub use self::closings::RECENT_CLOSINGS_MAX;
pub use self::configuration::{Configuration, ConfigurationState, FirmConfiguration};
pub use self::pipeline::{ExecutionPipeline, PIPELINED_BYTES_MIN, RegularBatches};
use self::reply::ReplyWriter;
use self::sessions::{Session, SessionIndex, SessionTable};
use self::undo::UndoLog;
use self::work::WorkShares;
use kestrel_protocol::admin::{
    AdminError, AdminOperation, AdminResult, ClientProfile, LimitChanges, ListedApproval,
    ListedClient, ListedSession, QuorumChange, SignatureEvidence,
};
use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::codec::DecodeError;
use kestrel_protocol::crypto::{Digest, PublicKey};
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{ClientId, Position, Sequence, Timestamp};
use kestrel_protocol::message::client::ReplyBody;
use kestrel_protocol::nonce::ProcessSet;
use kestrel_protocol::request::{Outcome, Request};
use kestrel_protocol::state_machine::{BatchContext, Context, EventSink, Mode, StateMachine};

/// Without requests, a checkpoint is due after this many times `checkpoint_interval_us` (about an hour by default).
/// Only a checkpoint releases the log, which the empty batches of an idle cluster also fill.
const IDLE_CHECKPOINT_INTERVALS: u64 = 128;

/// What one batch produced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Execution {
    /// In increasing order of client id. Empty from [`Engine::execute`] in [`Mode::Final`].
    pub replies: Vec<ClientReply>,
    /// All zeros from [`Engine::execute`] in [`Mode::Final`].
    pub results_digest: Digest,
    /// The new profile of each client that this batch registered or changed, in order of the changes.
    pub changed_clients: Vec<ClientProfile>,
    /// Each envelope with a throttled request, unless its client was alone.
    pub throttled_envelopes: Vec<Envelope>,
    /// [`StateMachine::has_pending_work`] after this batch.
    pub has_pending_work: bool,
    /// A checkpoint is due after this batch.
    pub is_checkpoint: bool,
    /// Set if this batch has approved or started a configuration.
    pub changed_configuration: Option<ConfigurationState>,
}

/// The outcomes of one client's envelopes in one batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientReply {
    pub client: ClientId,
    pub body: ReplyBody,
    /// [`ReplyBody::compute_digest`] of `body`.
    pub digest: Digest,
    pub needs_receipt: bool,
    /// The senders of the envelopes.
    pub processes: ProcessSet,
}

/// One request of a batch, as [`Engine::execute_with_outcomes`] reports it.
#[derive(Clone, Copy, Debug)]
pub struct RequestOutcome<'a> {
    pub client: ClientId,
    pub request: Request<'a>,
    pub outcome: Outcome<'a>,
    /// Set if this request ran the state machine. A retry that returns a cached outcome does not.
    pub applied: Option<Applied<'a>>,
}

/// One call of [`StateMachine::execute`]. Only a call under `Authority::Client` consumes `context.position`.
#[derive(Clone, Copy, Debug)]
pub struct Applied<'a> {
    pub context: Context,
    pub operation: &'a [u8],
    pub result: &'a [u8],
}

/// The counters that each batch advances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Counters {
    point: HistoryPoint,
    timestamp: Timestamp,
    next_position: Position,
    /// Timestamp of the latest checkpoint or, before the first one, of the first batch.
    checkpoint_timestamp: Timestamp,
    bytes_since_checkpoint: u64,
    has_requests_since_checkpoint: bool,
}

impl Counters {
    /// Accounts for `batch`, and returns whether a checkpoint is due after it. `needs_checkpoint` makes one due.
    fn advance(&mut self, batch: &Batch, limits: &Limits, needs_checkpoint: bool) -> bool {
        self.point = batch.get_point();
        self.timestamp = batch.timestamp;
        if self.checkpoint_timestamp == Timestamp(0) {
            self.checkpoint_timestamp = batch.timestamp;
        }
        self.bytes_since_checkpoint = self
            .bytes_since_checkpoint
            .saturating_add(batch.get_size() as u64);
        self.has_requests_since_checkpoint |= !batch.envelopes.is_empty();
        let elapsed_us = batch
            .timestamp
            .0
            .saturating_sub(self.checkpoint_timestamp.0);
        let interval_count = if self.has_requests_since_checkpoint {
            1
        } else {
            IDLE_CHECKPOINT_INTERVALS
        };
        let is_due = needs_checkpoint
            || self.bytes_since_checkpoint >= limits.checkpoint_log_bytes
            || elapsed_us >= limits.checkpoint_interval_us.saturating_mul(interval_count);
        if is_due {
            self.checkpoint_timestamp = batch.timestamp;
            self.bytes_since_checkpoint = 0;
            self.has_requests_since_checkpoint = false;
        }
        is_due
    }
}

/// Everything that checkpoints cover and that rollback reverts.
struct State<S> {
    configuration: Configuration,
    counters: Counters,
    clients: ClientRegistry,
    sessions: SessionTable,
    approvals: Approvals,
    work_shares: WorkShares,
    state_machine: S,
}

impl<S> State<S> {
    fn create_batch_context(&self, timestamp: Timestamp) -> BatchContext {
        BatchContext {
            position: self.counters.next_position,
            timestamp,
            rules_version: self.configuration.rules_version,
            clock_skew_max_us: self.configuration.limits.clock_skew_max_us,
        }
    }

    /// Adds a session that does not exist and has no cached outcomes.
    fn push_session(&mut self, session: Session) -> SessionIndex {
        self.clients.add_session(session.client, session.get_key());
        self.sessions.push_session(session)
    }

    /// Removes the last session of the table, which has no cached outcomes.
    fn pop_session(&mut self) -> Session {
        let session = self.sessions.pop_session();
        self.clients
            .remove_session(session.client, session.get_key());
        session
    }
}

/// The replicated state after one history.
pub struct Engine<S> {
    cluster: Arc<Cluster>,
    mode: Mode,
    state: State<S>,
    undo: UndoLog,
    /// Its buffers are reused between batches.
    reply_writer: ReplyWriter,
}

impl<S: StateMachine> Engine<S> {
    /// Returns the genesis state. It fails if the state machine refuses `Genesis::application`.
    pub fn create(cluster: Arc<Cluster>, mode: Mode) -> Result<Self, DecodeError> {
        let counters = Counters {
            point: cluster.get_genesis_point(),
            timestamp: Timestamp(0),
            next_position: Position(0),
            checkpoint_timestamp: Timestamp(0),
            bytes_since_checkpoint: 0,
            has_requests_since_checkpoint: false,
        };
        let state = State {
            configuration: Configuration::from_genesis(&cluster.genesis),
            counters,
            clients: ClientRegistry::from_genesis(&cluster),
            sessions: SessionTable::default(),
            approvals: Approvals::new(cluster.get_replica_count()),
            work_shares: WorkShares::default(),
            state_machine: S::create(&cluster.genesis.application, mode)?,
        };
        Ok(Self::from_state(cluster, state, mode))
    }

    fn from_state(cluster: Arc<Cluster>, mut state: State<S>, mode: Mode) -> Self {
        state.apply_firm_quotas();
        for index in 0..state.clients.get_count() as u32 {
            state.apply_client_quotas(ClientIndex(index));
        }

        let undo = UndoLog::new(mode);
        Self {
            cluster,
            mode,
            state,
            undo,
            reply_writer: ReplyWriter::default(),
        }
    }

    /// Executes `batch`. In [`Mode::Final`] it computes neither replies nor the results digest.
    ///
    /// # Panics
    /// If `batch.parent` is not [`Self::get_point`].
    pub fn execute(&mut self, batch: &Batch, events: &mut impl EventSink) -> Execution {
        self.execute_batch(
            batch,
            events,
            self.mode == Mode::Speculative,
            None::<fn(&RequestOutcome<'_>)>,
        )
    }

    /// Executes `batch`, computes its replies in either mode, and passes each request to `observer` in order.
    ///
    /// # Panics
    /// If `batch.parent` is not [`Self::get_point`].
    pub fn execute_with_outcomes(
        &mut self,
        batch: &Batch,
        events: &mut impl EventSink,
        observer: impl FnMut(&RequestOutcome<'_>),
    ) -> Execution {
        self.execute_batch(batch, events, true, Some(observer))
    }

    /// Returns the history that has been executed.
    pub fn get_point(&self) -> HistoryPoint {
        self.state.counters.point
    }

    /// Returns the timestamp of the last executed batch.
    pub fn get_timestamp(&self) -> Timestamp {
        self.state.counters.timestamp
    }

    /// Returns the number of positions that have been consumed.
    pub fn get_next_position(&self) -> Position {
        self.state.counters.next_position
    }

    pub fn get_session_count(&self) -> usize {
        self.state.sessions.get_count()
    }

    /// Returns the number of outcomes in memory: the unacknowledged ones, and those that a rollback may restore.
    pub fn get_stored_outcome_count(&self) -> usize {
        self.state.sessions.outcomes.get_count()
    }

    /// Returns the key of a registered client, revoked or not.
    pub fn get_client_key(&self, client: ClientId) -> Option<PublicKey> {
        self.state
            .clients
            .find_index(client)
            .map(|index| self.state.clients[index].registration.key)
    }

    /// Returns the batch of the last reinstatement of `client`, if there was one.
    pub fn get_reinstated_sequence(&self, client: ClientId) -> Option<Sequence> {
        let index = self.state.clients.find_index(client)?;
        Some(self.state.clients[index].state.reinstated_sequence).filter(|sequence| sequence.0 > 0)
    }

    /// Iterates over all clients in order of registration, the firms' own and revoked ones included.
    pub fn iter_clients(&self) -> impl Iterator<Item = ClientProfile> {
        let clients = self.state.clients.iter_clients();
        clients.map(|client| client.to_profile(&self.state.configuration))
    }

    /// Passes every revoked client to [`EventSink::note_revocation`].
    pub fn report_revocations(&self, events: &mut impl EventSink) {
        for client in self.state.clients.iter_clients() {
            if client.registration.is_revoked {
                events.note_revocation(client.registration.id);
            }
        }
    }

    pub fn get_configuration(&self) -> &Configuration {
        &self.state.configuration
    }

    pub fn get_state_machine(&self) -> &S {
        &self.state.state_machine
    }
}
