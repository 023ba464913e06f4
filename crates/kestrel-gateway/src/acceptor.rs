//! Connections without I/O: framing, logon authentication, and the session of each.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_protocol::ids::Now;

use crate::message::{BEGIN_STRING, Frame, Message, find_frame};
use crate::session::{ActiveSession, Session, is_sending_time_accurate};
use crate::validation::validate_message;
use crate::{Application, GatewayConfig, SessionConfig, Store, tag};

/// A connection that has not logged on by then is closed.
pub const LOGON_TIMEOUT: Duration = Duration::from_secs(10);
/// Queued messages that one session sends per round, so that a trader's return does not delay the others.
const MESSAGES_PER_ROUND_MAX: usize = 4096;

/// Names one connection for the lifetime of the process.
pub type ConnectionId = u64;

struct Connection {
    input: Vec<u8>,
    logon_deadline: Duration,
    is_refused: bool,
    session: Option<ActiveSession>,
}

impl Connection {
    fn is_closed(&self) -> bool {
        self.is_refused
            || self
                .session
                .as_ref()
                .is_some_and(|session| session.is_closed)
    }
}

pub struct Acceptor {
    config: GatewayConfig,
    connections: BTreeMap<ConnectionId, Connection>,
}

impl Acceptor {
    pub fn new(config: GatewayConfig) -> Self {
        Self {
            config,
            connections: BTreeMap::new(),
        }
    }

    pub fn add_connection(&mut self, id: ConnectionId, now: Now) {
        let logon_deadline = now.monotonic + LOGON_TIMEOUT;
        self.connections.insert(
            id,
            Connection {
                input: Vec::new(),
                logon_deadline,
                is_refused: false,
                session: None,
            },
        );
    }

    /// Ends a connection. The next [`Self::take_output`] reports it, with its last output.
    pub fn close_connection(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.is_refused = true;
            connection
                .session
                .iter_mut()
                .for_each(|session| session.is_closed = true);
        }
    }

    pub fn handle_input(
        &mut self,
        id: ConnectionId,
        bytes: &[u8],
        now: Now,
        store: &mut Store,
        application: &mut impl Application,
    ) {
        let Some(mut connection) = self.connections.remove(&id) else {
            return;
        };
        let mut input = std::mem::take(&mut connection.input);
        input.extend_from_slice(bytes);
        let mut offset = 0;
        while !connection.is_closed() {
            let (length, message) = match find_frame(&input[offset..]) {
                Frame::Incomplete => break,
                Frame::Garbled(length) => (length, None),
                Frame::Complete(length) => {
                    (length, Message::parse(&input[offset..offset + length]))
                }
            };
            offset += length;
            if connection.session.is_none() {
                let logon = message.as_ref().ok_or("the first message is garbled");
                let session = logon.and_then(|logon| self.authenticate_logon(logon, now));
                let session = session.inspect_err(|reason| {
                    tracing::warn!(connection = id, reason, "refused a logon")
                });
                connection.session = session
                    .ok()
                    .map(|config| self.start_session(config, now, store));
                connection.is_refused = connection.session.is_none();
            }
            // A garbled message is ignored. The gap that it leaves makes the trader send it again.
            if let (Some(state), Some(message)) = (&mut connection.session, message) {
                Session { state, store, now }.handle_message(&message, application);
            }
        }
        if !connection.is_closed() {
            input.drain(..offset);
            connection.input = input;
        }
        self.connections.insert(id, connection);
    }

    /// A refusal sends nothing, because a Logout would consume a sequence number of the real trader.
    fn authenticate_logon(
        &self,
        message: &Message<'_>,
        now: Now,
    ) -> Result<&SessionConfig, &'static str> {
        if message.get_type() != b"A" || message.get_value(tag::BEGIN_STRING) != Some(BEGIN_STRING)
        {
            return Err("the first message is not a FIX.4.4 Logon");
        } else if message.get_value(tag::TARGET_COMP_ID) != Some(self.config.comp_id.as_bytes()) {
            return Err("TargetCompID is not the gateway's comp_id");
        } else if !is_sending_time_accurate(message, now) {
            return Err("SendingTime is more than 120 s from the gateway's clock");
        }
        let sender = message.get_value(tag::SENDER_COMP_ID);
        let config = self
            .config
            .sessions
            .iter()
            .find(|session| Some(session.comp_id.as_bytes()) == sender);
        let config = config.ok_or("SenderCompID is not the comp_id of a session")?;
        let is_valid = validate_message(message, config.ignore_unknown_tags).is_ok();
        if !is_valid || message.get_number(tag::ENCRYPT_METHOD) != Some(0) {
            return Err("the Logon is invalid, or its EncryptMethod is not 0");
        }
        // The comparison of two hashes takes constant time.
        let received_hash = blake3::hash(message.get_value(tag::PASSWORD).unwrap_or_default());
        if config
            .password
            .as_ref()
            .is_some_and(|password| blake3::hash(password.as_bytes()) != received_hash)
        {
            return Err("the Password is wrong");
        }
        let mut sessions = self
            .connections
            .values()
            .filter_map(|connection| connection.session.as_ref());
        if sessions.any(|session| !session.is_closed && session.remote_comp_id == config.comp_id) {
            return Err("the session is logged on over another connection");
        }
        Ok(config)
    }

    fn start_session(&self, config: &SessionConfig, now: Now, store: &mut Store) -> ActiveSession {
        tracing::info!(session = config.comp_id, "accepted a logon");
        let mut state = ActiveSession {
            index: store.find_or_add_session(config.id),
            local_comp_id: self.config.comp_id.clone(),
            remote_comp_id: config.comp_id.clone(),
            ignores_unknown_tags: config.ignore_unknown_tags,
            unsent_reports_max: config.unsent_reports_max.get(),
            ..Default::default()
        };
        if config.reset_on_logon {
            Session {
                state: &mut state,
                store,
                now,
            }
            .reset_sequences();
        }
        state
    }

    /// Runs the timers, and sends queued messages on each connection that `is_writable`. It returns whether messages
    /// remain that could be sent at once.
    pub fn poll(
        &mut self,
        now: Now,
        store: &mut Store,
        is_writable: impl Fn(ConnectionId) -> bool,
    ) -> bool {
        let mut has_backlog = false;
        for (&id, connection) in &mut self.connections {
            let Some(state) = &mut connection.session else {
                connection.is_refused |= now.monotonic >= connection.logon_deadline;
                continue;
            };
            let mut session = Session { state, store, now };
            if is_writable(id) && session.state.logout_deadline.is_none() {
                session.send_queued_messages(MESSAGES_PER_ROUND_MAX);
                has_backlog |= !session
                    .store
                    .get_session(session.state.index)
                    .unsent
                    .is_empty();
            }
            session.handle_timeouts();
        }
        has_backlog
    }

    /// Passes each connection's output to `send`, with whether the connection ends after it. The caller must first make
    /// the store's records durable.
    pub fn take_output(&mut self, mut send: impl FnMut(ConnectionId, Vec<u8>, bool)) {
        self.connections.retain(|&id, connection| {
            let output = connection
                .session
                .as_mut()
                .map(|it| std::mem::take(&mut it.output))
                .unwrap_or_default();
            if !output.is_empty() || connection.is_closed() {
                send(id, output, connection.is_closed());
            }
            !connection.is_closed()
        });
    }
}
