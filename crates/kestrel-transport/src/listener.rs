//! Accepts connections on one port and runs their handshakes, within limits.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_protocol::crypto::Digest;
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};

use crate::error::LinkError;
use crate::handshake::{self, HANDSHAKE_TIMEOUT, Identity};
use crate::link::{Link, LinkLimits};
use crate::socket::Socket;

/// Lets every client of a large deployment reconnect at once without a dropped SYN.
const ACCEPT_BACKLOG: i32 = 4096;
/// Delay before accepting again after a failure such as a full descriptor table.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub struct ListenerLimits {
    /// Handshakes in progress. One more closes the oldest, so idle connections cannot lock others out.
    pub handshakes_max: usize,
    /// Established client links. One more is closed. Links from replicas do not count.
    pub client_links_max: usize,
}

impl Default for ListenerLimits {
    fn default() -> Self {
        Self {
            handshakes_max: 2048,
            client_links_max: 8192,
        }
    }
}

enum Stage {
    AwaitingPreface(Socket),
    AwaitingConfirmation(Link),
}

struct Pending {
    stage: Stage,
    address: SocketAddr,
    deadline: Instant,
}

pub struct Listener {
    socket: TcpListener,
    identity: Identity,
    cluster_id: Digest,
    limits: ListenerLimits,
    first_token: Token,
    last_token: Token,
    /// Tokens increase, so the first entry is the oldest.
    pending: BTreeMap<Token, Pending>,
    accept_retry_time: Option<Instant>,
    /// Each established client link holds a clone.
    permits: Arc<()>,
    refusal_count: u64,
}

impl Listener {
    /// Listens on `address`. The listener uses `first_token` and every token above it.
    pub fn bind(
        address: SocketAddr,
        identity: Identity,
        cluster_id: Digest,
        registry: &Registry,
        first_token: Token,
    ) -> io::Result<Self> {
        let mut socket = TcpListener::bind(address)?;
        socket2::SockRef::from(&socket).listen(ACCEPT_BACKLOG)?;
        registry.register(&mut socket, first_token, Interest::READABLE)?;
        Ok(Self {
            socket,
            identity,
            cluster_id,
            limits: ListenerLimits::default(),
            first_token,
            last_token: first_token,
            pending: BTreeMap::new(),
            accept_retry_time: None,
            permits: Arc::new(()),
            refusal_count: 0,
        })
    }

    pub fn set_limits(&mut self, limits: ListenerLimits) {
        self.limits = limits;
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
        self.pending
            .values()
            .next()
            .map(|pending| pending.deadline)
            .into_iter()
            .chain(self.accept_retry_time)
            .min()
    }

    /// Closes the handshakes that have timed out, and repeats a failed accept.
    pub fn expire(&mut self, registry: &Registry, now: Instant) {
        while self
            .pending
            .values()
            .next()
            .is_some_and(|pending| pending.deadline <= now)
        {
            self.close_oldest();
        }
        if self
            .accept_retry_time
            .take_if(|time| *time <= now)
            .is_some()
        {
            self.accept_all(registry, now);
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
            return self.accept_all(registry, now);
        }
        let Some(Pending {
            stage,
            address,
            deadline,
        }) = self.pending.remove(&event.token())
        else {
            return;
        };
        match self.advance(stage, registry, event, links) {
            Ok(Some(stage)) => {
                _ = self.pending.insert(
                    event.token(),
                    Pending {
                        stage,
                        address,
                        deadline,
                    },
                )
            }
            Ok(None) => {}
            Err(error) => self.record_refusal(address, &error),
        }
    }

    /// Returns the next stage, or `None` once the link is in `links`.
    fn advance(
        &mut self,
        stage: Stage,
        registry: &Registry,
        event: &Event,
        links: &mut Vec<Link>,
    ) -> Result<Option<Stage>, LinkError> {
        let mut link = match stage {
            Stage::AwaitingConfirmation(link) => link,
            Stage::AwaitingPreface(mut socket) => {
                socket.handle_event(event);
                let Some((noise, peer)) =
                    handshake::respond(&mut socket, &self.identity, &self.cluster_id)?
                else {
                    return Ok(Some(Stage::AwaitingPreface(socket)));
                };
                Link::new(
                    socket,
                    noise,
                    peer,
                    if peer.is_some() {
                        LinkLimits::PEER
                    } else {
                        LinkLimits::SERVER_END
                    },
                )?
            }
        };
        link.handle_event(event);
        link.flush()?;
        if link.decrypt_record()?.is_none() {
            return Ok(Some(Stage::AwaitingConfirmation(link)));
        }
        if link.get_peer().is_none() {
            self.check_link_limit()?;
            link.permit = Some(self.permits.clone());
        }
        link.deregister(registry)?;
        links.push(link);
        Ok(None)
    }

    fn check_link_limit(&self) -> io::Result<()> {
        let link_count = Arc::strong_count(&self.permits) - 1;
        if link_count >= self.limits.client_links_max {
            return Err(io::Error::other(format!(
                "{link_count} links have reached client_links_max"
            )));
        }
        Ok(())
    }

    fn accept_all(&mut self, registry: &Registry, now: Instant) {
        loop {
            match self.socket.accept() {
                Ok((stream, address)) => {
                    if let Err(error) = self.admit(stream, address, registry, now) {
                        self.record_refusal(address, &error.into());
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.accept_retry_time = Some(now + ACCEPT_RETRY_DELAY);
                    return;
                }
            }
        }
    }

    fn admit(
        &mut self,
        stream: TcpStream,
        address: SocketAddr,
        registry: &Registry,
        now: Instant,
    ) -> io::Result<()> {
        if self.pending.len() >= self.limits.handshakes_max {
            self.close_oldest();
        }
        self.last_token.0 += 1;
        let mut socket = Socket::new(stream, true)?;
        socket.register(registry, self.last_token)?;
        let pending = Pending {
            stage: Stage::AwaitingPreface(socket),
            address,
            deadline: now + HANDSHAKE_TIMEOUT,
        };
        self.pending.insert(self.last_token, pending);
        Ok(())
    }

    fn close_oldest(&mut self) {
        if let Some((_, pending)) = self.pending.pop_first() {
            self.record_refusal(pending.address, &LinkError::HandshakeTimeout);
        }
    }

    /// Logs at warning level for exponentially fewer refusals, so that a flood cannot fill the log.
    fn record_refusal(&mut self, address: SocketAddr, error: &LinkError) {
        self.refusal_count += 1;
        if self.refusal_count.is_power_of_two() {
            tracing::warn!(%address, %error, refusal_count = self.refusal_count, "refused a connection");
        } else {
            tracing::debug!(%address, %error, "refused a connection");
        }
    }
}
