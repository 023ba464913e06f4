//! The link to one replica, and the client links that it has accepted.
//!
//! A client's messages must reach only links that hold its key, and the relay cannot check an attach. So it passes each
//! attach on, and the replica's answer repeats it.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::message::client::{Attach, ReplyHeader, ToReplica};
use kestrel_transport::Dialer;
use mio::Token;

/// No request waits for an envelope that a backup only watches, so writes of those are this far apart.
const BACKGROUND_WRITE_INTERVAL: Duration = Duration::from_millis(4);

pub struct Upstream {
    pub dialer: Dialer,
    /// When the queued frames must be written.
    pub write_deadline: Option<Instant>,
    pub written_at: Instant,
    /// The header of the replies that follow.
    pub reply_header: Option<ReplyHeader>,
    /// What this replica's replies have counted as since the incomplete ones were last added up.
    pub uncounted_bytes: usize,
    /// The time at which its large frames so far are paid for.
    pub large_frames_paid_at: Instant,
    /// The link is not read before this time.
    pub paused_until: Instant,
    /// The client links that have sent an attach for each client. Each link names one client, which bounds the entries.
    tokens: HashMap<ClientId, Vec<Token>>,
}

impl Upstream {
    pub fn new(dialer: Dialer, now: Instant) -> Self {
        Self {
            dialer,
            write_deadline: None,
            written_at: now,

            reply_header: None,
            uncounted_bytes: 0,
            large_frames_paid_at: now,
            paused_until: now,
            tokens: HashMap::default(),
        }
    }

    pub fn disconnect(&mut self, now: Instant) {
        self.dialer.disconnect(now);
        self.write_deadline = None;

        self.reply_header = None;
        self.tokens.clear();
    }

    pub fn get_tokens(&self, client: ClientId) -> &[Token] {
        self.tokens.get(&client).map_or(&[], Vec::as_slice)
    }

    pub fn schedule_write(&mut self, deadline: Instant) {
        self.write_deadline = Some(
            self.write_deadline
                .map_or(deadline, |earlier| earlier.min(deadline)),
        );
    }

    /// Makes the queued frames due at `now`, if there are any.
    pub fn expedite_write(&mut self, now: Instant) {
        self.write_deadline = self.write_deadline.map(|_| now);
    }

    /// Returns whether `message` has been queued. A link that is down or full drops it.
    pub fn queue_message(&mut self, message: &ToReplica) -> bool {
        let is_queued = self
            .dialer
            .get_link()
            .is_some_and(|link| link.queue_message(message).is_ok());
        if is_queued {
            self.schedule_write(self.written_at + BACKGROUND_WRITE_INTERVAL);
        }
        is_queued
    }

    /// Returns whether the attach has been passed on.
    pub fn forward_attach(&mut self, token: Token, attach: Attach) -> bool {
        if !self.queue_message(&ToReplica::Attach(attach)) {
            return false;
        }

        let tokens = self.tokens.entry(attach.client).or_default();
        if !tokens.contains(&token) {
            tokens.push(token);
        }
        true
    }

    /// Forgets a closed client link, and detaches its client if that has no other.
    pub fn remove_token(&mut self, token: Token, client: ClientId) {
        let Some(tokens) = self.tokens.get_mut(&client) else {
            return;
        };
        tokens.retain(|other| *other != token);
        if tokens.is_empty() {
            self.tokens.remove(&client);
            self.queue_message(&ToReplica::Detach { client });
        }
    }
}
