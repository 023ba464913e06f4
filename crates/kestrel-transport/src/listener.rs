//! Accepts connections on one port and runs their handshakes, within [`ConnectionLimits`].

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::mem::{self, Discriminant};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Digest;
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};

use crate::acceptor::{ACCEPT_RETRY_DELAY, WarningLimiter, bind_socket, handle_accept_error};
use crate::error::{LinkError, Mismatch};
use crate::handshake::{self, HANDSHAKE_TIMEOUT, Identity, LinkKind};
use crate::limiter::{CLOSING_COUNT_MAX, ConnectionLimiter, ConnectionLimits, ConnectionOwner};
use crate::link::{Link, LinkLimits};
use crate::socket::Socket;

/// Connections accepted per turn of the event loop. Earlier ones advance in between, so a burst cannot evict them unread.
const ACCEPTS_PER_TURN_MAX: usize = CLOSING_COUNT_MAX / 2;

enum Stage {
    AwaitingPreface(Socket),
    AwaitingConfirmation(Link, LinkKind),
}

struct Pending {
    stage: Stage,
    address: SocketAddr,
    deadline: Instant,
}

/// A link from a replica is authenticated by its handshake. The user of any other link calls
/// [`Link::mark_authenticated`] once the remote end has proved that it holds a key. Until then, newer connections can
/// evict it, which its user sees as a closed link.
pub struct Listener {
    socket: TcpListener,
    identity: Identity,
    cluster_id: Digest,
    /// The cluster whose configurations are served.
    served_cluster: Option<Arc<Cluster>>,
    limiter: ConnectionLimiter,
    first_token: Token,
    last_token: Token,
    /// Tokens increase, so the first entry is the oldest.
    pending: BTreeMap<Token, Pending>,
    backfill_links: Vec<Link>,
    /// Set while the kernel may hold connections that no event will announce.
    accept_time: Option<Instant>,
    refusal_count: u64,
    accept_warnings: WarningLimiter,
    /// Each kind of mismatch has its own, so that other refusals do not hide it.
    refusal_warnings: HashMap<Option<Discriminant<Mismatch>>, WarningLimiter>,
}

impl Listener {
    /// Listens on `address`, with [`ConnectionLimits::detect`]. It uses `first_token` and every token above it.
    pub fn bind(
        address: SocketAddr,
        identity: Identity,
        cluster_id: Digest,
        registry: &Registry,
        first_token: Token,
    ) -> io::Result<Self> {
        let mut socket = TcpListener::from_std(bind_socket(address)?);
        registry.register(&mut socket, first_token, Interest::READABLE)?;

        Ok(Self {
            socket,
            identity,
            cluster_id,
            served_cluster: None,
            limiter: ConnectionLimiter::new(ConnectionLimits::detect()),
            first_token,
            last_token: first_token,
            pending: BTreeMap::new(),
            backfill_links: Vec::new(),
            accept_time: None,
            refusal_count: 0,
            accept_warnings: WarningLimiter::default(),
            refusal_warnings: HashMap::new(),
        })
    }

    pub fn set_limits(&mut self, limits: ConnectionLimits) {
        self.limiter.set_limits(limits);
    }

    /// Answers the requests of a [`crate::ConfigurationSource`] from the chain of `cluster`.
    pub fn serve_configurations(&mut self, cluster: Arc<Cluster>) {
        self.served_cluster = Some(cluster);
    }

    /// Replaces the keys that peers are checked against, and closes the peers' handshakes that are in progress.
    pub fn set_identity(&mut self, identity: Identity) {
        self.identity = identity;
        self.backfill_links.clear();
        self.pending.retain(|_, pending| match &pending.stage {
            Stage::AwaitingPreface(_) => true,
            Stage::AwaitingConfirmation(link, _) => link.get_peer().is_none(),
        });
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the number of connections that were closed before they became links.
    pub fn get_refusal_count(&self) -> u64 {
        self.refusal_count
    }

    /// Returns whether events of `token` belong to [`Self::handle_event`].
    pub fn owns(&self, token: Token) -> bool {
        token >= self.first_token
    }

    /// Returns when [`Self::expire`] must be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        let handshake_deadline = self.pending.values().next().map(|pending| pending.deadline);
        handshake_deadline.into_iter().chain(self.accept_time).min()
    }

    /// Closes the handshakes that have timed out, and continues to accept.
    pub fn expire(&mut self, registry: &Registry, now: Instant) {
        while let Some(entry) = self
            .pending
            .first_entry()
            .filter(|entry| entry.get().deadline <= now)
        {
            let address = entry.remove().address;
            self.record_refusal(address, &LinkError::HandshakeTimeout, now);
        }

        if self.accept_time.is_some_and(|time| time <= now) {
            self.accept_connections(registry, now);
        }
    }

    /// Handles `event`, and appends each newly established link to `links`. These are not registered.
    pub fn handle_event(
        &mut self,
        registry: &Registry,
        event: &Event,
        now: Instant,
        links: &mut Vec<Link>,
    ) {
        if event.token() == self.first_token {
            return self.accept_connections(registry, now);
        }
        let Some(pending) = self.pending.remove(&event.token()) else {
            return;
        };

        match self.advance_handshake(pending.stage, registry, event, links) {
            Ok(Some(stage)) => {
                _ = self
                    .pending
                    .insert(event.token(), Pending { stage, ..pending })
            }
            Ok(None) => {}
            Err(error) => self.record_refusal(pending.address, &error, now),
        }
    }

    /// Returns the established links that were dialed as [`crate::Target::Backfill`]. They are not registered.
    pub fn take_backfill_links(&mut self) -> Vec<Link> {
        mem::take(&mut self.backfill_links)
    }

    /// Returns the next stage, or `None` once the link is established or a configuration has been served.
    fn advance_handshake(
        &mut self,
        stage: Stage,
        registry: &Registry,
        event: &Event,
        links: &mut Vec<Link>,
    ) -> Result<Option<Stage>, LinkError> {
        let (mut link, kind) = match stage {
            Stage::AwaitingConfirmation(link, kind) => (link, kind),
            Stage::AwaitingPreface(mut socket) => {
                socket.handle_event(event);
                let Some(response) =
                    handshake::respond(&mut socket, &self.identity, &self.cluster_id)?
                else {
                    if let Some(cluster) = &self.served_cluster
                        && handshake::serve_configuration(&mut socket, cluster)?
                    {
                        return Ok(None);
                    }
                    return Ok(Some(Stage::AwaitingPreface(socket)));
                };
                let limits = if response.kind == LinkKind::Peer {
                    LinkLimits::PEER
                } else {
                    LinkLimits::SERVER_END
                };
                (
                    Link::new(socket, response.noise, response.peer, limits)?,
                    response.kind,
                )
            }
        };

        link.handle_event(event);
        link.flush()?;
        if link.decrypt_record()?.is_none() {
            return Ok(Some(Stage::AwaitingConfirmation(link, kind)));
        }

        if let Some(peer) = link.get_peer() {
            link.mark_authenticated(ConnectionOwner::Replica(peer));
        }
        link.deregister(registry)?;
        match kind {
            LinkKind::Backfill => self.backfill_links.push(link),
            _ => links.push(link),
        }
        Ok(None)
    }

    fn accept_connections(&mut self, registry: &Registry, now: Instant) {
        self.accept_time = Some(now + ACCEPT_RETRY_DELAY);

        for _ in 0..ACCEPTS_PER_TURN_MAX {
            if !self.limiter.can_accept() {
                return;
            }
            match self.socket.accept() {
                Ok((stream, address)) => {
                    if let Err(error) = self.start_handshake(stream, address, registry, now) {
                        self.record_refusal(address, &error.into(), now);
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.accept_time = None;
                    return;
                }
                Err(error) => {
                    return handle_accept_error(&error, &self.limiter, &mut self.accept_warnings);
                }
            }
        }
        self.accept_time = Some(now);
    }

    fn start_handshake(
        &mut self,
        stream: TcpStream,
        address: SocketAddr,
        registry: &Registry,
        now: Instant,
    ) -> io::Result<()> {
        let mut socket = Socket::new(stream, true)?;
        socket.acquire_slot(&self.limiter, address.ip());
        self.last_token.0 += 1;
        socket.register(registry, self.last_token)?;

        let pending = Pending {
            stage: Stage::AwaitingPreface(socket),
            address,
            deadline: now + HANDSHAKE_TIMEOUT,
        };
        self.pending.insert(self.last_token, pending);
        Ok(())
    }

    fn record_refusal(&mut self, address: SocketAddr, error: &LinkError, now: Instant) {
        self.refusal_count += 1;

        let mismatch_kind = match error {
            LinkError::Mismatch(mismatch) => Some(mem::discriminant(mismatch)),
            _ => None,
        };
        if self
            .refusal_warnings
            .entry(mismatch_kind)
            .or_default()
            .admit_warning(now)
        {
            tracing::warn!(%address, %error, refusal_count = self.refusal_count, "refused a connection");
        } else {
            tracing::debug!(%address, %error, "refused a connection");
        }
    }
}
