//! Connections without I/O: framing, and the session of each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_client::SessionId;
use kestrel_protocol::ids::Now;

use crate::application::Readiness;
use crate::authentication::{Authenticator, LogonRefusal};
use crate::garbled_input::{FramingLost, GarbledInput};
use crate::message::{Frame, Message, find_frame};
use crate::session::{Output, PreparedLogout, Session, SessionCall, is_session_message};
use crate::{Application, GatewayConfig, ParsedInput, SessionConfig, Store, tag};

/// A connection that has sent no valid Logon by then is closed.
pub const LOGON_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a valid Logon waits for the application to get the session's state.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// How long it waits for the verification of a stored state. Then it is answered, so that a trader can log on during a
/// long recovery.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it waits at a standby, because the active gateway may be releasing the lease. An engine that is refused
/// may not try again for 30 s.
const STANDBY_TIMEOUT: Duration = Duration::from_millis(500);
/// A Logon that follows the standby's refusal within this time waits only for one read of the lease. If a connection
/// ends when the next one is due, QuickFIX drops that one too, and so it would never reach its other address.
const RETRY_INTERVAL_MAX: Duration = Duration::from_secs(10);
/// The resolution of the session timers, whose unit is a second.
pub const TIMER_INTERVAL: Duration = Duration::from_millis(50);
/// Queued messages that one session sends per round, so that a trader's return does not delay the others. It exceeds
/// the reports of the requests that one connection can bring in a round, or a backlog would keep growing.
const MESSAGES_PER_ROUND_MAX: u64 = 4096;

/// Names one connection for the lifetime of the process.
pub type ConnectionId = u64;

enum ConnectionState {
    Anonymous,
    /// The valid Logon is still at the front of the input.
    Authenticated(Box<Session>),
    Started(Box<Session>),
    Refused,
}

struct Connection {
    input: Vec<u8>,
    garbled_input: GarbledInput,
    /// The result of [`Application::count_lease_reads`] when the Logon arrived.
    lease_read_count: Option<u64>,
    /// The input begins with a message that waits for the application.
    is_deferred: bool,
    start_time: Duration,
    state: ConnectionState,
}

impl Connection {
    fn get_session(&self) -> Option<&Session> {
        match &self.state {
            ConnectionState::Authenticated(session) | ConnectionState::Started(session) => {
                Some(session)
            }
            ConnectionState::Anonymous | ConnectionState::Refused => None,
        }
    }

    fn is_closed(&self) -> bool {
        matches!(self.state, ConnectionState::Refused)
            || self.get_session().is_some_and(Session::is_closed)
    }

    fn close_connection(&mut self) {
        match &mut self.state {
            ConnectionState::Authenticated(session) | ConnectionState::Started(session) => {
                session.close_connection();
            }
            state => *state = ConnectionState::Refused,
        }
    }

    fn close_for_lost_framing(&mut self, error: &FramingLost, store: &mut Store, now: Now) {
        if let Some(mut call) = self.call_session(store, now) {
            call.close_with_logout(&error.to_string());
        }
    }

    fn start_session(&mut self) {
        self.state = match std::mem::replace(&mut self.state, ConnectionState::Refused) {
            ConnectionState::Authenticated(session) => {
                tracing::info!(session = session.config.comp_id, "accepted a logon");
                ConnectionState::Started(session)
            }
            state => state,
        };
    }

    /// Returns `None` unless the session has started and is not closed.
    fn call_session<'a>(&'a mut self, store: &'a mut Store, now: Now) -> Option<SessionCall<'a>> {
        match &mut self.state {
            ConnectionState::Started(session) if !session.is_closed() => Some(SessionCall {
                store: store.change_session(session.config.id),
                session,
                now,
            }),
            _ => None,
        }
    }
}

fn close_if_refused(call: &mut SessionCall<'_>, readiness: Readiness) {
    if let Readiness::Refused(error) = readiness {
        call.close_with_logout(&format!("The cluster refuses the gateway: {error}"));
    }
}

/// What one round has done to a connection.
pub struct ConnectionUpdate {
    pub connection: ConnectionId,
    /// Set once the connection is authenticated.
    pub session: Option<SessionId>,
    pub output: Output,
    /// The connection ends after `output`.
    pub is_closed: bool,
}

pub struct Acceptor {
    authenticator: Authenticator,
    connections: BTreeMap<ConnectionId, Connection>,
    /// The latest authenticated connection of each session.
    session_connections: BTreeMap<SessionId, ConnectionId>,
    /// The connections that the next [`Self::poll`] and [`Self::take_updates`] visit. The timers visit all.
    active_connections: BTreeSet<ConnectionId>,
    /// The connections with queued messages that can be sent at once.
    backlogged_connections: BTreeSet<ConnectionId>,
    /// When each session's Logon was last refused with [`LogonRefusal::Standby`].
    standby_refusal_times: BTreeMap<SessionId, Duration>,
    /// The result of [`Application::count_lease_reads`] in the latest [`Self::poll`].
    lease_read_count: Option<u64>,
    next_timer_time: Duration,
    is_stopping: bool,
}

impl Acceptor {
    pub fn new(config: GatewayConfig) -> Self {
        Self {
            authenticator: Authenticator::new(config),
            connections: BTreeMap::new(),
            session_connections: BTreeMap::new(),
            active_connections: BTreeSet::new(),
            backlogged_connections: BTreeSet::new(),
            standby_refusal_times: BTreeMap::new(),
            lease_read_count: None,
            next_timer_time: Duration::ZERO,
            is_stopping: false,
        }
    }

    pub fn add_connection(&mut self, id: ConnectionId, now: Now) {
        let connection = Connection {
            input: Vec::new(),
            garbled_input: GarbledInput::default(),
            lease_read_count: None,
            is_deferred: false,
            start_time: now.monotonic,
            state: ConnectionState::Anonymous,
        };
        self.connections.insert(id, connection);
        if self.is_stopping {
            self.close_connection(id);
        }
    }

    /// Ends a connection. The next [`Self::take_updates`] reports it, with its last output.
    pub fn close_connection(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.close_connection();
            self.active_connections.insert(id);
        }
    }

    /// Returns whether the connection's input waits for the application. The caller should then stop reading it.
    pub fn is_deferred(&self, id: ConnectionId) -> bool {
        let connection = self.connections.get(&id);
        connection.is_some_and(|connection| connection.is_deferred)
    }

    /// Logs every trader out and closes its connection, without waiting for an answer.
    pub(crate) fn close_sessions(&mut self, text: &str, now: Now, store: &mut Store) {
        for (&id, connection) in &mut self.connections {
            if let Some(mut call) = connection.call_session(store, now) {
                call.close_with_logout(text);
                self.active_connections.insert(id);
            }
        }
    }

    /// See [`Session::prepare_logout`].
    pub(crate) fn prepare_logout(&self, id: ConnectionId, store: &Store) -> Option<PreparedLogout> {
        let session = self.connections.get(&id)?.get_session()?;
        session.prepare_logout(store.find_session(session.config.id)?)
    }

    /// Asks every trader to log out, and refuses further connections.
    pub(crate) fn begin_stop(&mut self, text: &str, now: Now, store: &mut Store) {
        self.is_stopping = true;
        for (&id, connection) in &mut self.connections {
            match connection.call_session(store, now) {
                Some(mut call) => call.request_logout(text),
                None => connection.close_connection(),
            }
            self.active_connections.insert(id);
        }
    }

    /// Replaces the configured sessions, and logs out those that are removed or changed.
    pub(crate) fn set_sessions(&mut self, sessions: &[SessionConfig], now: Now, store: &mut Store) {
        self.authenticator.set_sessions(sessions);
        for (&id, connection) in &mut self.connections {
            let session = connection.get_session();
            if session.is_some_and(|session| !self.authenticator.has_session(&session.config)) {
                if let Some(mut call) = connection.call_session(store, now) {
                    call.close_with_logout("The session has been removed or reconfigured");
                }
                connection.close_connection();
                self.active_connections.insert(id);
            }
        }
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping
    }

    pub(crate) fn has_connections(&self) -> bool {
        !self.connections.is_empty()
    }

    pub(crate) fn is_logged_on(&self, session: SessionId) -> bool {
        let id = self.session_connections.get(&session);
        let connection = id.and_then(|id| self.connections.get(id));
        connection
            .and_then(Connection::get_session)
            .is_some_and(Session::is_logged_on)
    }

    pub fn handle_input(
        &mut self,
        id: ConnectionId,
        bytes: &[u8],
        now: Now,
        store: &mut Store,
        application: &mut impl Application,
    ) {
        self.handle_parsed_input(id, &ParsedInput::from_bytes(bytes), now, store, application);
    }

    pub fn handle_parsed_input(
        &mut self,
        id: ConnectionId,
        parsed: &ParsedInput,
        now: Now,
        store: &mut Store,
        application: &mut impl Application,
    ) {
        let Some(mut connection) = self.connections.remove(&id) else {
            return;
        };
        let mut input = std::mem::take(&mut connection.input);
        let read_offset = input.len();
        input.extend_from_slice(parsed.get_bytes());
        let mut find_parsed = parsed.create_finder();

        let mut offset: usize = 0;
        connection.is_deferred = false;
        while !connection.is_closed() && !connection.is_deferred {
            match connection
                .garbled_input
                .skip_oversized_message(&input, &mut offset)
            {
                Ok(true) => {}
                Ok(false) => break,
                Err(error) => {
                    connection.close_for_lost_framing(&error, store, now);
                    break;
                }
            }
            let (length, message) = match offset.checked_sub(read_offset).and_then(&mut find_parsed)
            {
                Some(message) => (message.bytes.len(), Some(message)),
                None => match find_frame(&input[offset..]) {
                    Frame::Incomplete => break,
                    Frame::Garbled(length) => (length, None),
                    Frame::Oversized(length) => {
                        connection.garbled_input.begin_oversized_message(length);
                        (0, None)
                    }
                    Frame::Complete(length) => {
                        (length, Message::parse(&input[offset..offset + length]))
                    }
                },
            };

            let result = self.admit_message(
                id,
                &mut connection,
                message.as_ref(),
                now,
                store,
                application,
            );
            if let Err(refusal) = result {
                tracing::warn!(connection = id, reason = %refusal, "refused a logon");
                connection.close_connection();
            } else if !connection.is_deferred {
                // A garbled message is ignored. The gap that it leaves makes the trader send it again.
                if let Some((mut call, message)) = connection.call_session(store, now).zip(message)
                {
                    call.handle_message(&message, application);
                } else if let Err(error) = connection
                    .garbled_input
                    .skip_bytes(&input[offset..offset + length])
                {
                    connection.close_for_lost_framing(&error, store, now);
                }
                offset += length;
            }
        }

        if connection.is_deferred
            && let ConnectionState::Authenticated(session) | ConnectionState::Started(session) =
                &mut connection.state
        {
            session.record_deferral(now);
        }
        input.drain(..offset);
        connection.input = input;
        self.connections.insert(id, connection);
        self.active_connections.insert(id);
    }

    /// Starts the connection's session if `message` is its Logon, and sets `is_deferred` if `message` must wait.
    ///
    /// A refusal sends nothing, because a Logout would consume a sequence number of the real trader.
    fn admit_message<A: Application>(
        &mut self,
        id: ConnectionId,
        connection: &mut Connection,
        message: Option<&Message<'_>>,
        now: Now,
        store: &mut Store,
        application: &A,
    ) -> Result<(), LogonRefusal> {
        if matches!(connection.state, ConnectionState::Anonymous) {
            let logon = message.ok_or(LogonRefusal::Garbled)?;
            let config = self.authenticator.authenticate_logon(logon, now)?.clone();
            self.claim_session(config.id, id, now, store)?;
            let comp_id = self.authenticator.get_comp_id().to_owned();
            let session = Session::new(config, comp_id, A::TRACKS_DELIVERY);
            connection.state = ConnectionState::Authenticated(session.into());
            connection.lease_read_count = application.count_lease_reads();
        }

        let session = connection.get_session().expect("it is authenticated");
        let readiness = application.get_readiness(store, session.config.id);
        if matches!(connection.state, ConnectionState::Started(_)) {
            connection.is_deferred = readiness != Readiness::Ready
                && message.is_some_and(|message| {
                    !is_session_message(message.get_type()) || session.has_early_requests()
                });
            return Ok(());
        }

        let readiness = application.check_lease().err().unwrap_or(readiness);
        let waiting_time = now.monotonic - connection.start_time;
        let is_deferred = match readiness {
            Readiness::Ready => false,
            Readiness::Unverified => waiting_time < VERIFICATION_TIMEOUT,
            Readiness::Unknown if waiting_time < RECOVERY_TIMEOUT => true,
            Readiness::Unknown => return Err(LogonRefusal::NotRecovered),
            Readiness::Standby => {
                let refusal_time = self.standby_refusal_times.get(&session.config.id);
                let is_retry = refusal_time
                    .is_some_and(|time| connection.start_time < *time + RETRY_INTERVAL_MAX);
                let read_count = application.count_lease_reads();
                let has_read_lease =
                    read_count.is_none() || read_count != connection.lease_read_count;
                if waiting_time >= STANDBY_TIMEOUT || is_retry && has_read_lease {
                    self.standby_refusal_times
                        .insert(session.config.id, now.monotonic);
                    return Err(LogonRefusal::Standby);
                }
                true
            }
            Readiness::Refused(_) => {
                // A state without MsgSeqNums may be a standby's. An engine that keeps its numbers may count the Logout
                // as the active gateway's next message, and then never asks for that report.
                let has_numbers = store.find_session(session.config.id).is_some_and(|stored| {
                    // An unused session has numbered only such Logouts, which belong to no sequence of the trader.
                    let counters = &stored.counters;
                    counters.last_outgoing > 0 && !counters.is_unused()
                        || counters.reserved_outgoing > 0
                });
                let is_reset =
                    message.and_then(|logon| logon.get_number(tag::MSG_SEQ_NUM)) == Some(1);
                if !has_numbers && !is_reset {
                    return Err(LogonRefusal::NotRecovered);
                }
                store
                    .change_session(session.config.id)
                    .skip_unverified_numbers();
                false
            }
        };
        connection.is_deferred = is_deferred;
        if !is_deferred {
            connection.start_session();
        }
        if let Some(mut call) = connection.call_session(store, now) {
            close_if_refused(&mut call, readiness);
        }
        Ok(())
    }

    /// Makes connection `id` that of `session`, unless another one is logged on.
    fn claim_session(
        &mut self,
        session: SessionId,
        id: ConnectionId,
        now: Now,
        store: &mut Store,
    ) -> Result<(), LogonRefusal> {
        if let Some(&other_id) = self.session_connections.get(&session)
            && let Some(other) = self.connections.get_mut(&other_id)
        {
            self.active_connections.insert(other_id);
            match other.call_session(store, now) {
                Some(mut call) if !call.session.has_ended() => {
                    call.challenge_connection();
                    return Err(LogonRefusal::AlreadyLoggedOn);
                }
                _ => other.close_connection(),
            }
        }

        self.session_connections.insert(session, id);
        Ok(())
    }

    /// Runs the timers, resumes deferred input, and sends queued messages on each connection that `is_writable`. It
    /// returns whether messages remain that could be sent at once.
    pub fn poll(
        &mut self,
        now: Now,
        store: &mut Store,
        application: &mut impl Application,
        is_writable: impl Fn(ConnectionId) -> bool,
    ) -> bool {
        let read_count = application.count_lease_reads();
        if std::mem::replace(&mut self.lease_read_count, read_count) != read_count
            || now.monotonic >= self.next_timer_time
        {
            self.next_timer_time = now.monotonic + TIMER_INTERVAL;
            self.active_connections.extend(self.connections.keys());
        }
        for session in store.list_changed_sessions() {
            self.active_connections
                .extend(self.session_connections.get(&session));
        }
        self.active_connections
            .append(&mut self.backlogged_connections);

        for id in self.active_connections.clone() {
            if self.is_deferred(id) {
                self.handle_input(id, &[], now, store, application);
            }
            if self.poll_connection(id, now, store, application, is_writable(id)) {
                self.backlogged_connections.insert(id);
            }
        }
        !self.backlogged_connections.is_empty()
    }

    /// Returns whether the connection has a backlog.
    fn poll_connection(
        &mut self,
        id: ConnectionId,
        now: Now,
        store: &mut Store,
        application: &impl Application,
        is_writable: bool,
    ) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else {
            return false;
        };
        let Some(session) = connection.get_session() else {
            if now.monotonic >= connection.start_time + LOGON_TIMEOUT {
                tracing::warn!(connection = id, timeout = ?LOGON_TIMEOUT, "closing a connection that has sent no Logon");
                connection.close_connection();
            }
            return false;
        };

        let readiness = application.get_readiness(store, session.config.id);
        let is_deferred = connection.is_deferred;
        let Some(mut call) = connection.call_session(store, now) else {
            return false;
        };
        close_if_refused(&mut call, readiness);
        if is_writable {
            call.continue_resend();
        }
        let has_resend_backlog = is_writable && call.session.is_resending();
        let is_writable = is_writable && !call.session.is_resending();
        if let Some(notices) = application.get_notices().filter(|_| is_writable) {
            call.send_notices(notices);
        }

        let may_send = readiness == Readiness::Ready && is_writable && call.session.is_logged_on();
        if may_send {
            call.send_queued_messages(MESSAGES_PER_ROUND_MAX);
        }
        if is_deferred {
            call.suspend_timeouts();
        }
        call.handle_timeouts();
        has_resend_backlog || may_send && call.store.count_unsent_messages() > 0
    }

    /// Returns an update of each connection that has been active since the previous call.
    pub fn take_updates(&mut self) -> Vec<ConnectionUpdate> {
        let mut updates = Vec::new();
        for id in std::mem::take(&mut self.active_connections) {
            let Some(connection) = self.connections.get_mut(&id) else {
                continue;
            };
            let output = match &mut connection.state {
                ConnectionState::Started(session) => std::mem::take(&mut session.output),
                _ => Output::default(),
            };

            let update = ConnectionUpdate {
                connection: id,
                session: connection.get_session().map(|session| session.config.id),
                output,
                is_closed: connection.is_closed(),
            };
            if update.is_closed {
                self.connections.remove(&id);
            }
            updates.push(update);
        }
        updates
    }
}
