//! The links of one client thread, and the clients that are attached to them.

use std::collections::{BTreeSet, HashMap};
use std::fmt::Display;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_protocol::directory::{ClientDirectory, ClientEntry};
use kestrel_protocol::engine::ClientStatus;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::message::client::{FromReplica, ToClient, compute_attach_mac};
use kestrel_protocol::{codec, crypto::Mac};
use kestrel_stream::LinkId;
use kestrel_transport::{ConnectionOwner, Link, LinkLimits};
use mio::{Registry, Token};

use super::assignment::Assignment;
use super::budget::Budget;
use crate::mailbox::WAKE_TOKEN;
use crate::metrics::Metrics;

/// Links of one thread that one client may be attached to. Each gets a copy of the client's messages.
const LINKS_PER_CLIENT_MAX: usize = 64;
/// Clients that may be attached to one link, which a relay needs.
const CLIENTS_PER_LINK_MAX: usize = 8192;
/// Unsent bytes on all links of one thread. Past this, the link with the largest backlog is closed.
const UNSENT_BYTES_MAX: usize = 64 << 20;
/// Until a client attaches, a link gets only status messages and refusals.
const UNATTACHED_LIMITS: LinkLimits = LinkLimits {
    unsent_bytes_max: 16 << 10,
    ..LinkLimits::SERVER_END
};
/// A link without a client is closed after this long, so that anonymous links cannot keep the slots.
const UNATTACHED_TIMEOUT: Duration = Duration::from_secs(60);

/// The low bits of a [`LinkId`] hold the index of its thread, and the others its token.
const THREAD_INDEX_BITS: u32 = 8;

/// Returns the index of the thread that serves `link`, and its token there.
pub fn split_link_id(link: LinkId) -> (usize, Token) {
    let bits = link.0 as usize;
    (
        bits % (1 << THREAD_INDEX_BITS),
        Token(bits >> THREAD_INDEX_BITS),
    )
}

pub struct Connection {
    pub link: Link,
    clients: BTreeSet<ClientId>,
    attached_at: Instant,
}

pub struct AttachedClient {
    pub keys: ClientEntry,
    pub budget: Budget,
    /// Until this time the primary's queue is taken to be full.
    pub throttled_until: Instant,
    tokens: Vec<Token>,
}

pub struct Connections {
    thread_index: usize,
    assignment: Arc<Assignment>,
    directory: ClientDirectory,
    metrics: Arc<Metrics>,
    last_token: Token,
    pub links: HashMap<Token, Connection>,
    pub clients: HashMap<ClientId, AttachedClient>,
    /// The links with frames to flush.
    pub unflushed: BTreeSet<Token>,
    /// The links whose sockets were full at their last flush.
    blocked: BTreeSet<Token>,
    frame: Vec<u8>,
}

impl Connections {
    pub fn new(
        thread_index: usize,
        assignment: Arc<Assignment>,
        directory: ClientDirectory,
        metrics: Arc<Metrics>,
    ) -> Self {
        let (links, clients, unflushed, blocked, frame) = Default::default();
        let last_token = WAKE_TOKEN;
        Self {
            thread_index,
            assignment,
            directory,
            metrics,
            last_token,
            links,
            clients,
            unflushed,
            blocked,
            frame,
        }
    }

    pub fn insert(&mut self, mut link: Link, registry: &Registry, now: Instant) -> Token {
        self.last_token.0 += 1;
        link.set_limits(UNATTACHED_LIMITS);
        let result = link.register(registry, self.last_token);
        self.links.insert(
            self.last_token,
            Connection {
                link,
                clients: BTreeSet::new(),
                attached_at: now,
            },
        );
        self.metrics.client_links.inc();
        if let Err(error) = result {
            self.close(self.last_token, &error);
        }
        self.last_token
    }

    pub fn get_link_id(&self, token: Token) -> LinkId {
        LinkId((token.0 << THREAD_INDEX_BITS | self.thread_index) as u64)
    }

    pub fn close(&mut self, token: Token, reason: &dyn Display) {
        let Some(connection) = self.links.get(&token) else {
            return;
        };
        tracing::debug!(%reason, client_count = connection.clients.len(), "closed a client link");
        for client in connection.clients.clone() {
            self.detach(token, client);
        }
        self.links.remove(&token);
        self.blocked.remove(&token);
        self.assignment.remove_link(self.thread_index);
        self.metrics.client_links.dec();
    }

    /// Attaches `client` if `mac` proves that it holds its key and the limits allow it.
    pub fn attach(&mut self, token: Token, client: ClientId, mac: Mac, now: Instant) -> bool {
        let Some((connection, keys)) = self
            .links
            .get_mut(&token)
            .zip(self.directory.get_entry(client))
        else {
            return false;
        };
        if compute_attach_mac(&keys.mac_key, connection.link.get_id()) != mac {
            return false;
        }
        if connection.clients.contains(&client) {
            return true;
        }
        let create = || AttachedClient {
            keys,
            budget: Budget::new(now),
            throttled_until: now,
            tokens: Vec::new(),
        };
        let attached = self.clients.entry(client).or_insert_with(create);
        if attached.tokens.len() >= LINKS_PER_CLIENT_MAX
            || connection.clients.len() >= CLIENTS_PER_LINK_MAX
        {
            return false;
        }
        attached.tokens.push(token);
        connection.clients.insert(client);
        self.assignment
            .set_attached(client, self.thread_index, true);
        connection.link.set_limits(LinkLimits::SERVER_END);
        let profile = attached.keys.profile;
        if profile.status != ClientStatus::Revoked {
            connection
                .link
                .mark_authenticated(ConnectionOwner::Firm(profile.firm));
        }
        true
    }

    pub fn detach(&mut self, token: Token, client: ClientId) {
        if self
            .links
            .get_mut(&token)
            .is_some_and(|connection| connection.clients.remove(&client))
            && let Some(attached) = self.clients.get_mut(&client)
        {
            attached.tokens.retain(|other| *other != token);
            self.assignment
                .set_attached(client, self.thread_index, !attached.tokens.is_empty());
        }
    }

    /// Returns `client`'s state if it is attached to the link `token`.
    pub fn get_attached(&mut self, token: Token, client: ClientId) -> Option<&mut AttachedClient> {
        self.clients
            .get_mut(&client)
            .filter(|attached| attached.tokens.contains(&token))
    }

    /// Queues `message` on the link `only_token`, or on every link that `client` is attached to.
    pub fn queue_for_client(
        &mut self,
        client: ClientId,
        message: &ToClient,
        only_token: Option<Token>,
    ) {
        let Some(attached) = self
            .clients
            .get(&client)
            .filter(|attached| !attached.tokens.is_empty())
        else {
            return;
        };
        let mac = message.compute_mac(&attached.keys.mac_key);
        self.frame.clear();
        codec::encode_into(
            &FromReplica::Message {
                client,
                message: message.clone(),
                mac,
            },
            &mut self.frame,
        );
        let mut failures = Vec::new();
        for token in attached
            .tokens
            .iter()
            .filter(|token| only_token.is_none_or(|only| only == **token))
        {
            let connection = self
                .links
                .get_mut(token)
                .expect("closing a link detaches its clients");
            failures.extend(
                connection
                    .link
                    .queue_frame(&self.frame)
                    .err()
                    .map(|error| (*token, error)),
            );
            self.unflushed.insert(*token);
        }
        failures
            .iter()
            .for_each(|(token, error)| self.close(*token, error));
    }

    pub fn queue_for_link(&mut self, token: Token, message: &FromReplica) {
        self.unflushed.insert(token);
        if let Some(Err(error)) = self
            .links
            .get_mut(&token)
            .map(|connection| connection.link.queue_message(message))
        {
            self.close(token, &error);
        }
    }

    /// Writes once to each link that has queued frames.
    pub fn flush(&mut self) {
        if self.unflushed.is_empty() {
            return;
        }
        let (started_at, mut has_backlog) = (Instant::now(), false);
        for token in mem::take(&mut self.unflushed) {
            let Some(connection) = self.links.get_mut(&token) else {
                continue;
            };
            match connection.link.flush() {
                Err(error) => self.close(token, &error),
                Ok(()) if connection.link.get_unsent_bytes() == 0 => {
                    _ = self.blocked.remove(&token)
                }
                Ok(()) => {
                    self.blocked.insert(token);
                    has_backlog = true;
                }
            }
        }
        self.metrics
            .reply_seconds
            .observe(started_at.elapsed().as_secs_f64());
        while has_backlog {
            let backlogs = self
                .blocked
                .iter()
                .map(|token| (self.links[token].link.get_unsent_bytes(), *token));
            has_backlog =
                backlogs.clone().map(|(bytes, _)| bytes).sum::<usize>() > UNSENT_BYTES_MAX;
            if has_backlog && let Some((_, token)) = backlogs.max() {
                self.close(
                    token,
                    &"the links of this thread have exceeded their unsent bytes",
                );
            }
        }
    }

    /// Closes the links that have had no client for too long, and forgets the clients that have left.
    pub fn sweep(&mut self, now: Instant) {
        let mut expired = Vec::new();
        for (token, connection) in &mut self.links {
            if !connection.clients.is_empty() {
                connection.attached_at = now;
            } else if now > connection.attached_at + UNATTACHED_TIMEOUT {
                expired.push(*token);
            }
        }
        expired
            .into_iter()
            .for_each(|token| self.close(token, &"no client has attached"));
        // A used budget outlives the attachment, so that reconnecting does not refill it.
        self.clients
            .retain(|_, attached| !attached.tokens.is_empty() || !attached.budget.is_full(now));
    }
}
