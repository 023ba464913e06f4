//! The client state machine: sessions, envelopes, completion and retries, without I/O.
//!
//! An accepted command is retried until it has a final outcome or its session fails. A retry is a new envelope that
//! passes through the log and returns the cached outcome, so every outcome completes by the same two rules (`replies`).
//!
//! The caller submits commands and passes in messages, then calls [`Client::poll`], and calls it again at
//! [`Client::get_next_deadline`]. Times are readings of a monotonic clock.

mod flight;
mod interface;
mod receipt;
mod receive;
mod replies;
mod session;
mod table;
mod timing;
mod tracing;
mod transmit;
mod uplink;

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::flight::{EnvelopeIndex, Flight};
pub use self::interface::{
    Acknowledgement, ClientEnvironment, Command, Completion, Event, InvalidMac, Path, ReplicaSet,
    RequestOptions, Statistics, SubmitError,
};
use self::receipt::ReceiptParts;
pub use self::receipt::{Receipt, ReceiptError, VerifiedReceipt};
pub use self::replies::{Replies, ReplyGroup, ReplyLimits};
use self::table::SessionTable;
use self::timing::Latency;
pub use self::timing::Tuning;
pub use self::tracing::RequestTrace;
use self::uplink::UplinkWindow;
use crate::cluster::Cluster;
use crate::crypto::{MacKey, Signer};
use crate::ids::{ClientId, ReplicaId, RequestNumber, Sequence, SessionId, View};
use crate::membership::Membership;
use crate::message::client::Overload;
use crate::nonce::NonceGenerator;
use crate::request::{OPERATION_BYTES_MAX, SessionError};
use crate::session_key::SessionKey;
use crate::spacing::CongestionSpacing;

/// The count is twice the largest speculation window.
const REPLY_LIMITS: ReplyLimits = ReplyLimits {
    reply_count_max: 1024,
    reply_bytes_max: 16 << 20,
};

pub struct ClientOptions {
    pub cluster: Arc<Cluster>,
    pub id: ClientId,
    pub key: Arc<dyn Signer>,
    /// The source of nonces, jitter and sampling. It must differ between processes that share a key.
    pub seed: u64,
    pub tuning: Tuning,
}

pub struct Client {
    cluster: Arc<Cluster>,
    id: ClientId,
    key: Arc<dyn Signer>,
    /// The configuration that `mac_keys` belong to.
    membership: Arc<Membership>,
    mac_keys: Vec<MacKey>,
    tuning: Tuning,
    random: StdRng,
    nonces: NonceGenerator,
    sessions: SessionTable,
    flight: Flight,
    replies: Replies<()>,
    tracer: tracing::Tracer,
    receipt_parts: ReceiptParts,
    latency: Latency,
    congestion: CongestionSpacing,

    statistics: Statistics,

    /// The highest view that each replica has announced.
    announced_views: Vec<Option<View>>,
    /// The highest view that a correct replica has reached.
    view: Option<View>,
    connected: ReplicaSet,
    /// A probe has completed without a link to the primary, so the backups forward this client's envelopes.
    uses_backups: bool,

    /// The limit of live bytes. "Retry later" halves it, and completions restore it.
    window_bytes: usize,
    uplink: UplinkWindow,
    paused_until: Duration,
    /// Pauses since a request last made progress.
    pause_count: u32,
    overload: Option<Overload>,
    last_sent_at: Duration,
    /// Commands accepted since `last_sent_at`.
    coalesced_count: usize,

    /// When to probe, while there is unfinished work. Each completion restarts it.
    probe_deadline: Option<Duration>,
    /// Probes since the last completion. While there are any, nothing else is sent.
    unanswered_probe_count: u32,
    latest_probe: EnvelopeIndex,
    highest_completed: EnvelopeIndex,
    /// See [`Self::take_reply_sequence`].
    reply_sequence: Option<Sequence>,
    /// The highest configuration in which an envelope has completed.
    reply_configuration_number: u64,

    /// The latest envelope that was copied to the backups for being slow, and when.
    latest_copy: (EnvelopeIndex, Duration),
    /// Until this time, envelopes are copied without first becoming slow, because a recent one was.
    suspicious_until: Duration,
    /// An envelope has been slow since the latest was sent. The next one is copied too, however much later it follows.
    has_slow_sample: bool,
}

fn derive_mac_key(
    cluster: &Cluster,
    membership: &Membership,
    replica: ReplicaId,
    client: ClientId,
    key: &dyn Signer,
) -> MacKey {
    let member = &membership.entries[replica.to_index()].member;
    // A replica with a low-order key has no secret. It counts as one of the liars.
    let secret = key
        .derive_shared_secret(&member.replica_key)
        .unwrap_or_default();
    cluster.derive_mac_key(&secret, client, replica)
}

impl Client {
    /// Creates a client without sessions, with all links disconnected.
    pub fn new(options: ClientOptions) -> Self {
        let ClientOptions {
            cluster,
            id,
            key,
            seed,
            tuning,
        } = options;
        let mut random = StdRng::seed_from_u64(seed);
        let membership = cluster.get_latest_membership();
        let derive_key = |replica| derive_mac_key(&cluster, &membership, replica, id, &*key);
        Self {
            mac_keys: cluster.iter_replicas().map(derive_key).collect(),
            sessions: SessionTable::new(membership.limits, random.r#gen()),
            nonces: NonceGenerator::default(),
            flight: Flight::default(),
            replies: Replies::new(&cluster, REPLY_LIMITS),
            tracer: tracing::Tracer::default(),
            receipt_parts: ReceiptParts::new(&cluster),
            latency: Latency::default(),
            congestion: CongestionSpacing::default(),

            reply_sequence: None,
            reply_configuration_number: 0,
            statistics: Statistics::default(),
            announced_views: vec![None; cluster.get_replica_count()],
            view: None,
            connected: ReplicaSet::default(),
            uses_backups: false,
            window_bytes: tuning.in_flight_bytes_max,
            uplink: UplinkWindow::new(tuning.in_flight_bytes_max),
            paused_until: Duration::ZERO,
            pause_count: 0,
            overload: None,
            last_sent_at: Duration::ZERO,
            coalesced_count: 0,
            probe_deadline: None,
            unanswered_probe_count: 0,
            latest_probe: 0,
            highest_completed: 0,
            latest_copy: (0, Duration::ZERO),
            suspicious_until: Duration::ZERO,
            has_slow_sample: false,
            membership,
            cluster,
            id,
            key,
            tuning,
            random,
        }
    }

    /// Switches to the latest configuration in the cluster's chain (rule M6). Returns the replicas whose key has
    /// changed. Nothing that their previous keys have sent counts any longer, and the caller must replace their links.
    pub fn update_configuration(&mut self) -> ReplicaSet {
        let mut replaced = ReplicaSet::default();
        if self.cluster.get_configuration_number() == self.membership.number {
            return replaced;
        }

        let membership = self.cluster.get_latest_membership();
        for replica in self.cluster.iter_replicas() {
            if membership.get_replica_key(replica) != self.membership.get_replica_key(replica) {
                self.mac_keys[replica.to_index()] =
                    derive_mac_key(&self.cluster, &membership, replica, self.id, &*self.key);
                self.replies.remove_sender(replica);
                self.announced_views[replica.to_index()] = None;
                replaced.insert(replica);
            }
        }
        self.sessions.set_limits(membership.limits);
        self.membership = membership;
        replaced
    }

    /// Returns whether a correct replica has reached a configuration that the cluster's chain lacks.
    pub fn is_configuration_outdated(&self) -> bool {
        self.view.is_some_and(|view| {
            view.get_configuration_number() > self.cluster.get_configuration_number()
        })
    }

    /// Opens or resumes a session, which shuts out any other process that uses it. `Event::Opened` or
    /// `Event::SessionFailed` follows. It has no effect on a session that this client has open or is opening.
    pub fn open_session(
        &mut self,
        session: impl Into<SessionKey>,
        acknowledgement: Acknowledgement,
    ) {
        self.sessions.open_session(session.into(), acknowledgement);
    }

    /// Lets `SessionSpace::Continuation` take commands for the open session `id`, without an `Event::Opened`. That session's
    /// requests must have completed, and it must get no further one until those commands have.
    pub fn open_continuation(&mut self, id: SessionId) -> Result<(), SubmitError> {
        self.sessions.open_continuation(id)
    }

    /// Forgets a session whose `Event::Opened` the application no longer awaits, and sends nothing more for it. An
    /// `Open` that has been sent may still execute. `Event::SessionFailed` with `SessionError::Closed` follows.
    pub fn abandon_session(
        &mut self,
        session: impl Into<SessionKey>,
        environment: &mut dyn ClientEnvironment,
    ) {
        self.sessions.abandon_session(session.into(), environment);
    }

    /// Lets a session that is open or opening send ahead of the others, also while the client probes. It is for the renewals
    /// of leases, and lasts until the session ends.
    pub fn prioritize_session(&mut self, session: impl Into<SessionKey>) {
        self.sessions.prioritize_session(session.into());
    }

    /// Accepts no further commands for an open session, and removes it from the cluster with its cached results once
    /// its requests have completed. `Event::SessionFailed` with `SessionError::Closed` follows.
    pub fn close_session(&mut self, session: impl Into<SessionKey>) -> Result<(), SubmitError> {
        self.sessions.close_session(session.into())
    }

    /// Queues a command. A session's commands execute in the order of these calls, once each.
    #[inline]
    pub fn submit(
        &mut self,
        session: impl Into<SessionKey>,
        command: Command<'_>,
    ) -> Result<RequestNumber, SubmitError> {
        if command.operation.len() > OPERATION_BYTES_MAX {
            return Err(SubmitError::OperationTooLong(command.operation.len()));
        }
        if self.sessions.get_backlog() >= self.tuning.backlog_max {
            return Err(SubmitError::BacklogFull(self.sessions.get_backlog()));
        }
        let number = self.sessions.submit(session.into(), command)?;
        self.statistics.request_count += 1;
        self.coalesced_count += 1;
        Ok(number)
    }

    /// Withdraws an unfinished request. It completes as `Outcome::Voided`, or, if it has executed, with its result
    /// and the receipt that it has asked for.
    pub fn void(&mut self, session: impl Into<SessionKey>, number: RequestNumber) {
        self.sessions.void(session.into(), number);
    }

    /// Calls `rewrite` with the operation and the options of each request from `first` on that has never been sent.
    pub fn rewrite_unsent_requests(
        &mut self,
        session: impl Into<SessionKey>,
        first: RequestNumber,
        rewrite: impl Fn(&mut [u8], &mut RequestOptions),
    ) {
        self.sessions
            .rewrite_unsent_requests(session.into(), first, rewrite);
    }

    /// Lets the replicas discard the session's results up to `through`, as far as they have been delivered.
    pub fn acknowledge(&mut self, session: impl Into<SessionKey>, through: RequestNumber) {
        self.sessions.acknowledge(session.into(), through);
    }

    /// Asks the cluster whether this client still has `session`. If it does not, `Event::SessionFailed` follows.
    pub fn request_confirmation(&mut self, session: impl Into<SessionKey>) {
        self.sessions.request_confirmation(session.into());
    }

    /// Returns whether the cluster has accepted `session` in an envelope after the first `envelope_count`.
    pub fn is_confirmed_after(&self, session: impl Into<SessionKey>, envelope_count: u64) -> bool {
        self.sessions.get_confirmed_envelope(session.into()) > Some(envelope_count)
    }

    /// Returns whether the cluster may lack an acknowledgement.
    pub fn has_unconfirmed_acknowledgements(&self) -> bool {
        self.sessions.has_unconfirmed_acknowledgements()
    }

    /// Sends all acknowledgements at the next poll, for example before the process exits.
    pub fn flush_acknowledgements(&mut self) {
        self.sessions.flush_acknowledgements(None);
    }

    /// Makes the acknowledgement of every session explicit, for a caller that no longer handles events.
    pub fn stop_implicit_acknowledgement(&mut self) {
        self.sessions.stop_implicit_acknowledgement();
    }

    /// Fails the sessions that are opening, because the replicas do not accept this client's id and key.
    pub fn handle_attach_refusal(&mut self, environment: &mut dyn ClientEnvironment) {
        self.sessions
            .fail_opening_sessions(SessionError::UnknownClient, environment);
    }

    /// Returns whether every request, `Open` and flushed acknowledgement has completed.
    pub fn is_idle(&self) -> bool {
        self.get_backlog() == 0 && !self.has_work()
    }

    /// Returns the number of probes since the last completion. It is above 0 while the cluster does not answer.
    pub fn get_unanswered_probe_count(&self) -> u32 {
        self.unanswered_probe_count
    }

    /// Returns the size from which copies of an envelope could delay the next ones, because the uplink may be slow.
    pub fn get_copy_limit(&self) -> usize {
        self.uplink.get_copy_limit()
    }

    /// Returns the number of unfinished requests.
    pub fn get_backlog(&self) -> usize {
        self.sessions.get_backlog()
    }

    /// Returns the highest batch that has completed an envelope since the previous call. An event stream that has
    /// passed it has delivered the events of every outcome so far, refusals included.
    pub fn take_reply_sequence(&mut self) -> Option<Sequence> {
        self.reply_sequence.take()
    }

    pub fn get_id(&self) -> ClientId {
        self.id
    }

    /// Returns the highest view that `f + 1` replicas have announced.
    pub fn get_view(&self) -> Option<View> {
        self.view
    }

    pub fn get_statistics(&self) -> &Statistics {
        &self.statistics
    }

    pub fn get_mac_key(&self, replica: ReplicaId) -> &MacKey {
        &self.mac_keys[replica.to_index()]
    }

    /// Returns whether something is in flight or ready to be sent.
    fn has_work(&self) -> bool {
        self.sessions.has_queued_sessions() || self.flight.get_oldest_live().is_some()
    }

    fn get_primary(&self) -> Option<ReplicaId> {
        self.view.map(|view| self.cluster.get_primary(view))
    }

    /// Returns `delay` scaled by a random factor from 0.75 to 1.25, so that clients do not retry together.
    fn add_jitter(&mut self, delay: Duration) -> Duration {
        delay * self.random.gen_range(75..=125) / 100
    }
}
