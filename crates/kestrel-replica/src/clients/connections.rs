//! The links of one client thread, and the clients that are attached to them.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use kestrel_node::admission::Admission;
use kestrel_protocol::admin::ClientStatus;
use kestrel_protocol::crypto::{MacKey, PublicKey};
use kestrel_protocol::directory::{ClientDirectory, ClientEntry};
use kestrel_protocol::envelope::EnvelopeHeader;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::client::{Attach, AttachError, RouteId};

use kestrel_stream::LinkId;
use kestrel_transport::{ConnectionOwner, Link, LinkLimits};
use mio::{Registry, Token};
use smallvec::SmallVec;

use super::answers::EncodedBatch;
use super::budget::{ClientUsage, DUPLICATE_UNSENT_BYTES_MAX, OutputBudgets};
use super::recipients::{Attachment, CopyKind};
use crate::mailbox::WAKE_TOKEN;
use crate::metrics::Metrics;

/// Links of one thread that one client may be attached to directly, through one relay, and through all relays.
const DIRECT_LINK_COUNT_MAX: usize = 64;
const RELAY_LINK_COUNT_MAX: usize = 4;
const RELAYED_LINK_COUNT_MAX: usize = 64;
/// Clients that may be attached to one link, which a relay needs.
const CLIENTS_PER_LINK_MAX: usize = 8192;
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
    attached_at: Duration,
    /// The firm of the first client that has attached and is not revoked.
    pub firm: Option<ReplicaId>,
    /// The index of this link in the latest [`EncodedBatch`] that has it.
    pub(super) answers_index: usize,
    /// The link is in `Connections::unflushed`.
    pub(super) is_unflushed: bool,
}

pub struct AttachedClient {
    /// The key that the client has attached with. A new configuration can replace a firm's.
    key: PublicKey,
    pub mac_key: MacKey,
    /// The bytes of the client's messages, over all its links.
    pub(super) usage: ClientUsage,
    pub(super) links: SmallVec<[Attachment; 1]>,
}

pub struct Connections {
    /// The attachments that have ended in this round, for the stream service.
    pub detached: Vec<(ClientId, LinkId)>,
    thread_index: usize,
    link_count: Arc<AtomicUsize>,
    directory: ClientDirectory,
    pub(super) metrics: Arc<Metrics>,
    last_token: Token,
    pub admission: Admission,
    pub links: HashMap<Token, Connection>,
    pub(super) clients: HashMap<ClientId, AttachedClient>,
    pub(super) budgets: OutputBudgets,
    /// The links with frames to flush, and the size of those frames.
    pub(super) unflushed: Vec<Token>,
    pub(super) unflushed_bytes: usize,
    /// The links whose sockets were full at their last flush.
    pub(super) blocked: BTreeSet<Token>,
    /// The batches whose local commits have not been sent, oldest first.
    pub(super) encoded_batches: VecDeque<EncodedBatch>,
}

impl Connection {
    /// Returns whether the link has too large a backlog for a copy of `kind`.
    pub(super) fn is_blocked_for(&self, kind: CopyKind, is_socket_full: bool) -> bool {
        (kind.is_duplicate || !kind.is_requested) && self.has_backlog(is_socket_full)
    }

    pub(super) fn has_backlog(&self, is_socket_full: bool) -> bool {
        is_socket_full && self.link.get_unsent_bytes() > DUPLICATE_UNSENT_BYTES_MAX
    }
}

impl AttachedClient {
    fn has_capacity(&self, route: RouteId) -> bool {
        let count_links = |is_counted: &dyn Fn(RouteId) -> bool| {
            self.links
                .iter()
                .filter(|attachment| is_counted(attachment.route))
                .count()
        };
        let route_count = count_links(&|other| other == route);
        match route {
            RouteId::Direct => route_count < DIRECT_LINK_COUNT_MAX,
            RouteId::Relay(_) => {
                route_count < RELAY_LINK_COUNT_MAX
                    && count_links(&|other| other != RouteId::Direct) < RELAYED_LINK_COUNT_MAX
            }
        }
    }
}

impl Connections {
    pub fn new(
        thread_index: usize,
        link_count: Arc<AtomicUsize>,
        identity: &Identity,
        directory: &ClientDirectory,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            detached: Vec::new(),
            thread_index,
            link_count,
            directory: directory.clone(),
            metrics,
            last_token: WAKE_TOKEN,
            admission: Admission::new(identity.clone(), directory.clone()),
            links: HashMap::default(),
            clients: HashMap::default(),
            budgets: OutputBudgets::default(),
            unflushed: Vec::new(),
            unflushed_bytes: 0,
            blocked: BTreeSet::new(),
            encoded_batches: VecDeque::new(),
        }
    }

    pub fn insert(&mut self, mut link: Link, registry: &Registry, now: Duration) -> Token {
        self.last_token.0 += 1;
        link.set_limits(UNATTACHED_LIMITS);
        let result = link.register(registry, self.last_token);
        let connection = Connection {
            link,
            clients: BTreeSet::new(),
            attached_at: now,
            firm: None,
            answers_index: 0,
            is_unflushed: false,
        };
        self.links.insert(self.last_token, connection);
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
        self.link_count.fetch_sub(1, Ordering::Relaxed);
        self.metrics.client_links.dec();
    }

    /// Attaches a client if `attach` proves that it holds its key and the limits allow it. Returns its status.
    pub fn attach(&mut self, token: Token, attach: Attach) -> Result<ClientStatus, AttachError> {
        self.close_replaced_client(attach.client);
        let connection = self
            .links
            .get_mut(&token)
            .ok_or(AttachError::TooManyLinks)?;
        let entry = self.directory.get_entry(attach.client);
        let entry = entry.filter(|entry| attach.is_valid(&entry.mac_key, connection.link.get_id()));
        let ClientEntry { profile, mac_key } = entry.ok_or(AttachError::UnknownClient)?;
        if connection.clients.contains(&attach.client) {
            return Ok(profile.status);
        }

        let create_client = || AttachedClient {
            key: profile.key,
            mac_key,
            usage: ClientUsage::new(profile.firm),
            links: SmallVec::new(),
        };
        let attached = self
            .clients
            .entry(attach.client)
            .or_insert_with(create_client);
        if !attached.has_capacity(attach.route) || connection.clients.len() >= CLIENTS_PER_LINK_MAX
        {
            return Err(AttachError::TooManyLinks);
        }
        attached.links.push(Attachment::new(token, attach.route));
        connection.clients.insert(attach.client);
        connection.link.set_limits(LinkLimits::SERVER_END);
        if profile.status != ClientStatus::Revoked {
            connection.firm.get_or_insert(profile.firm);
            connection
                .link
                .mark_authenticated(ConnectionOwner::Firm(profile.firm));
        }
        Ok(profile.status)
    }

    /// Closes the links of `client` if its key has been replaced. A relay would otherwise keep routing the client's
    /// messages to the holder of the previous key.
    pub(super) fn close_replaced_client(&mut self, client: ClientId) {
        let is_replaced = |attached: &AttachedClient| {
            let entry = self.directory.get_entry(client);
            entry.is_some_and(|entry| entry.profile.key != attached.key)
        };
        if self.clients.get(&client).is_some_and(is_replaced)
            && let Some(attached) = self.clients.remove(&client)
        {
            for Attachment { token, .. } in attached.links {
                self.close(token, &"the key of its client has been replaced");
            }
        }
    }

    pub fn detach(&mut self, token: Token, client: ClientId) {
        if self
            .links
            .get_mut(&token)
            .is_some_and(|connection| connection.clients.remove(&client))
            && let Some(attached) = self.clients.get_mut(&client)
        {
            attached
                .links
                .retain(|attachment| attachment.token != token);
            self.detached.push((client, self.get_link_id(token)));
        }
    }

    /// Returns `client`'s state if it is attached to the link `token`.
    pub fn get_attached(&self, token: Token, client: ClientId) -> Option<&AttachedClient> {
        let attached = self.clients.get(&client)?;
        attached
            .links
            .iter()
            .any(|attachment| attachment.token == token)
            .then_some(attached)
    }

    /// Notes that the envelope of `header` has arrived on the link `token`. Returns its firm, if its client is attached there.
    pub fn note_envelope(&mut self, token: Token, header: &EnvelopeHeader) -> Option<ReplicaId> {
        let attached = self.clients.get_mut(&header.client)?;
        let attachment = attached.links.iter_mut().find(|link| link.token == token)?;
        attachment.processes.insert_nonce(header.nonce);
        Some(attached.usage.firm)
    }

    /// Closes the links that have had no client for too long, and forgets the clients that have left.
    pub fn close_idle_links(&mut self, now: Duration) {
        let mut expired_tokens = Vec::new();
        for (token, connection) in &mut self.links {
            if !connection.clients.is_empty() {
                connection.attached_at = now;
            } else if now > connection.attached_at + UNATTACHED_TIMEOUT {
                expired_tokens.push(*token);
            }
        }
        for token in expired_tokens {
            self.close(token, &"no client has attached");
        }

        self.clients
            .retain(|_, attached| !attached.links.is_empty());
    }
}
