//! The gateway without sockets, threads or clocks. The server and the simulated tests drive the same rounds.
//!
//! A round is [`Gateway::poll_application`], the waiting input, and [`Gateway::finish_round`].

use std::time::Duration;

use kestrel_client::SessionId;
use kestrel_protocol::ids::Now;
use kestrel_storage::{SyncReceipt, SyncTask};

use crate::gate::{Gate, HeldOutput, Release};
use crate::journal::Journal;
use crate::session::{OUTPUT_BYTES_MAX, PreparedLogout, STALLED_DISK_TEXT};
use crate::store::{Header, Table};
use crate::{
    Acceptor, Application, ConnectionId, GatewayConfig, GatewayError, GatewayState, GatewayStatus,
    ParsedInput, SessionConfig, Store,
};

/// Records that no output waits for are synced this often. A longer interval makes each sync larger, which delays the
/// replicas on a shared disk.
pub const SYNC_INTERVAL: Duration = Duration::from_millis(10);
/// A sync that takes longer counts as hung. The gateway then logs its traders out, and stops renewing its lease.
pub const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
/// While a connection has this much unsent output, new reports wait in the store.
const WRITABLE_BYTES_MAX: usize = 4 << 20;

/// What the caller must do after a round.
#[derive(Default)]
pub struct RoundOutput {
    pub releases: Vec<Release>,
    /// The connections that have been authenticated, each with its session. A connection can be listed again.
    pub authenticated: Vec<(ConnectionId, SessionId)>,
    /// The connections that have had output or have ended in the round, whether that is released or held.
    pub changed_connections: Vec<ConnectionId>,
    /// Run it, and pass its receipt to [`Gateway::finish_sync`].
    pub sync_task: Option<SyncTask>,
    /// Pass it to the journal's compactor.
    pub released_record_count: Option<u64>,
    /// The next round is due after this time, even without input.
    pub timeout: Option<Duration>,
}

pub struct Gateway<A> {
    acceptor: Acceptor,
    application: A,
    store: Store,
    /// Without one, nothing is stored and no output waits.
    journal: Option<Journal>,
    gate: Gate,
    /// Whether reports wait for a sync too.
    syncs_all_output: bool,
    durable_header: Header,
    /// The header that the running sync makes durable.
    syncing_header: Option<Header>,
    /// When the latest sync began.
    last_sync_time: Duration,
    is_disk_stalled: bool,
}

impl<A: Application> Gateway<A> {
    /// `store` must be what `journal` holds durably.
    pub fn new(
        config: GatewayConfig,
        application: A,
        mut store: Store,
        journal: Option<Journal>,
    ) -> Self {
        for id in store.list_sessions() {
            let session = store.change_session(id);
            session.skip_numbers(session.counters.reserved_outgoing);
        }

        Self {
            syncs_all_output: config.sync_journal,
            acceptor: Acceptor::new(config),
            application,
            durable_header: store.header,
            store,
            journal,
            gate: Gate::default(),
            syncing_header: None,
            last_sync_time: Duration::ZERO,
            is_disk_stalled: false,
        }
    }

    pub fn get_application(&self) -> &A {
        &self.application
    }

    pub fn add_connection(&mut self, id: ConnectionId, now: Now) {
        self.acceptor.add_connection(id, now);
    }

    pub fn close_connection(&mut self, id: ConnectionId) {
        self.acceptor.close_connection(id);
    }

    /// See [`Acceptor::is_deferred`].
    pub fn is_deferred(&self, id: ConnectionId) -> bool {
        self.acceptor.is_deferred(id)
    }

    pub fn handle_input(&mut self, id: ConnectionId, input: &ParsedInput, now: Now) {
        self.acceptor
            .handle_parsed_input(id, input, now, &mut self.store, &mut self.application);
    }

    /// Lets the application submit requests, wait up to `timeout`, and handle the cluster's answers.
    pub fn poll_application(&mut self, timeout: Duration, now: Now) -> Result<(), GatewayError> {
        match self
            .application
            .poll(&mut self.store, &self.durable_header, timeout)
        {
            Err(GatewayError::StaleState) => {
                tracing::warn!("another gateway has used the key; discarding the state");
                let text = "Another gateway has taken over the session";
                self.acceptor.close_sessions(text, now, &mut self.store);
                self.store.clear_state();
                Ok(())
            }
            result => result,
        }
    }

    /// Replaces the configured sessions. Traders whose settings are unchanged stay logged on.
    pub fn set_sessions(&mut self, sessions: &[SessionConfig], now: Now) {
        self.acceptor.set_sessions(sessions, now, &mut self.store);
        self.application.set_sessions(sessions, &mut self.store);
    }

    /// Its cost is linear in the number of sessions.
    pub fn get_status(&self) -> GatewayStatus {
        let mut status = GatewayStatus {
            state: self.application.get_state(),
            ..GatewayStatus::default()
        };
        if self.acceptor.is_stopping() {
            status.state = GatewayState::Stopping;
        }
        for session in self.store.iter_sessions() {
            status.logged_on_count += usize::from(self.acceptor.is_logged_on(session.id));
            status.pending_request_count += session.count_rows(Table::Requests);
            status.unsent_message_count += session.count_unsent_messages();
        }
        status
    }

    /// Asks the traders to log out. Continue with rounds until [`Self::is_idle`].
    pub fn begin_stop(&mut self, text: &str, now: Now) {
        self.acceptor.begin_stop(text, now, &mut self.store);
    }

    /// Returns whether there is no connection, no held output, and no running sync that may still return.
    pub fn is_idle(&self) -> bool {
        !self.has_connections() && (self.syncing_header.is_none() || self.is_disk_stalled)
    }

    /// Returns whether a connection is open, or has output that is held.
    pub fn has_connections(&self) -> bool {
        self.acceptor.has_connections() || self.gate.is_holding()
    }

    /// Lets the next process continue an idle, stopping gateway's MsgSeqNums without a gap. Continue with rounds until it
    /// returns true, or stop without that.
    pub fn release_numbers(&mut self) -> bool {
        self.application.release_numbers(&self.store)
    }

    /// Makes the state of an idle gateway durable.
    pub fn finish_stop(mut self) -> Result<(), GatewayError> {
        match &mut self.journal {
            Some(_) if self.is_disk_stalled => Err(GatewayError::DiskStalled),
            Some(journal) => Ok(journal.sync_records()?),
            None => Ok(()),
        }
    }

    pub fn finish_sync(&mut self, receipt: SyncReceipt) -> Result<(), GatewayError> {
        let journal = self.journal.as_mut().expect("only a journal gives a task");
        journal.finish_sync(receipt)?;
        self.durable_header = self.syncing_header.take().expect("a sync was running");
        if std::mem::take(&mut self.is_disk_stalled) {
            tracing::warn!("the sync of state_directory has returned; reading the lease");
            self.application.set_disk_stalled(false);
        }
        Ok(())
    }

    fn detect_stalled_disk(&mut self, now: Now) {
        if self.syncing_header.is_some()
            && now.monotonic >= self.last_sync_time + SYNC_TIMEOUT
            && !std::mem::replace(&mut self.is_disk_stalled, true)
        {
            tracing::error!(timeout = ?SYNC_TIMEOUT, "a sync of state_directory hangs; logging the traders out, and leaving the lease to a standby");
            self.acceptor
                .close_sessions(STALLED_DISK_TEXT, now, &mut self.store);
            self.application.set_disk_stalled(true);
        }
    }

    /// Sends the queued messages, logs the round's changes, and releases the output that may leave.
    pub fn finish_round(
        &mut self,
        now: Now,
        get_unsent_bytes: impl Fn(ConnectionId) -> usize,
    ) -> Result<RoundOutput, GatewayError> {
        let mut output = self.prepare_round(now, get_unsent_bytes);
        self.schedule_io(now.monotonic, &mut output)?;
        Ok(output)
    }

    /// The part of [`Self::finish_round`] that cannot hang. No release may leave before [`Self::schedule_io`].
    pub(crate) fn prepare_round(
        &mut self,
        now: Now,
        get_unsent_bytes: impl Fn(ConnectionId) -> usize,
    ) -> RoundOutput {
        self.detect_stalled_disk(now);
        let gate = &self.gate;
        let is_writable =
            |id| get_unsent_bytes(id) + gate.count_held_bytes(id) < WRITABLE_BYTES_MAX;
        let has_backlog =
            self.acceptor
                .poll(now, &mut self.store, &mut self.application, is_writable);

        let record_number = self.append_record();
        let mut output = RoundOutput::default();
        for update in self.acceptor.take_updates() {
            let session = update.session.map(|session| (update.connection, session));
            output.authenticated.extend(session);
            if let Some(id) = update.session {
                self.record_connection_state(id, update.is_closed);
            }
            if self.gate.count_held_bytes(update.connection) > OUTPUT_BYTES_MAX && !update.is_closed
            {
                tracing::warn!(
                    connection = update.connection,
                    "closing a connection with too much output that waits for the disk or the cluster"
                );
                self.acceptor.close_connection(update.connection);
            }
            if update.is_closed || !update.output.buffer.is_empty() {
                output.changed_connections.push(update.connection);
            }
            self.gate.hold_output(HeldOutput {
                record_number,
                round_time: now.monotonic,
                update,
            });
        }

        output.releases = self.take_releases(now.monotonic);
        output.timeout = has_backlog.then_some(Duration::ZERO);
        output
    }

    /// Returns a Logout for connection `id`, unless it has held output. An engine may count the Logout as the first of
    /// those messages, whose record may yet reach the disk, and would then never ask for it.
    pub(crate) fn prepare_logout(&self, id: ConnectionId) -> Option<PreparedLogout> {
        (self.gate.count_held_bytes(id) == 0)
            .then(|| self.acceptor.prepare_logout(id, &self.store))?
    }

    /// Records that another thread has sent `logout` on connection `id`.
    pub(crate) fn record_logout(&mut self, id: ConnectionId, logout: &PreparedLogout) {
        let counters = &mut self.store.change_session(logout.session).counters;
        counters.last_outgoing = counters.last_outgoing.max(logout.number);
        self.acceptor.close_connection(id);
    }

    fn take_releases(&mut self, now: Duration) -> Vec<Release> {
        let synced_count = self.journal.as_ref().map_or(0, Journal::get_synced_count);
        self.gate.take_releases(now, |held| {
            let output = &held.update.output;
            let needs_sync = output.needs_sync || self.syncs_all_output;
            let is_covered = |required| {
                let session = held
                    .update
                    .session
                    .and_then(|id| self.store.find_session(id));
                session.is_some_and(|session| session.coverage.covers_output(required))
            };
            (!needs_sync || held.record_number <= synced_count)
                && output.missing_coverage.is_none_or(is_covered)
        })
    }

    fn record_connection_state(&mut self, id: SessionId, is_closed: bool) {
        // The next connection of the session may have logged on already.
        let was_logged_on = self
            .store
            .find_session(id)
            .is_some_and(|session| session.is_logged_on);
        if is_closed && was_logged_on && !self.acceptor.is_logged_on(id) {
            self.store.change_session(id).is_logged_on = false;
        }
        self.application.handle_connection_change(id);
    }

    /// Returns the number of the record that covers the round.
    fn append_record(&mut self) -> u64 {
        let Some(journal) = &mut self.journal else {
            self.store.take_record();
            return 0;
        };

        journal.append_changes(&mut self.store);
        journal.get_record_count()
    }

    pub(crate) fn schedule_io(
        &mut self,
        now: Duration,
        output: &mut RoundOutput,
    ) -> Result<(), GatewayError> {
        let Some(journal) = &mut self.journal else {
            return Ok(());
        };
        // After a kill, the log then holds every report that has left, so none is repeated.
        if !output.releases.is_empty() {
            journal.write_records()?;
        }

        let is_due = self.gate.is_holding()
            || self.store.header.lineage != self.durable_header.lineage
            || now >= self.last_sync_time + SYNC_INTERVAL;
        if is_due && let Some(task) = journal.begin_sync()? {
            self.last_sync_time = now;
            self.syncing_header = Some(self.store.header);
            output.sync_task = Some(task);
        }

        output.released_record_count = journal.take_released_count();
        if journal.is_sweeping() {
            output.timeout.get_or_insert(Duration::from_millis(1));
        } else if journal.get_synced_count() < journal.get_record_count() {
            output.timeout.get_or_insert(SYNC_INTERVAL);
        }
        Ok(())
    }
}
