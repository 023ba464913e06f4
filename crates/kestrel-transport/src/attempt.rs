//! One attempt to connect to a remote end, over all of its addresses (RFC 8305).

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use kestrel_protocol::crypto::Digest;
use mio::net::TcpStream;
use mio::{Registry, Token};

use crate::error::LinkError;
use crate::handshake::{HANDSHAKE_TIMEOUT, Initiator, Target};
use crate::link::Link;
use crate::socket::Socket;

/// The next address is dialed when the previous one has failed, or has not finished its handshake within this time.
const CANDIDATE_DELAY: Duration = Duration::from_millis(250);

/// What every attempt of one dialer shares.
pub(crate) struct DialOptions {
    pub target: Target,
    pub cluster_id: Digest,
    /// All sockets of the dialer use it.
    pub token: Token,
}

pub(crate) struct Attempt {
    remaining_candidates: VecDeque<SocketAddr>,
    handshakes: Vec<(SocketAddr, Initiator)>,
    /// When the next candidate is dialed or, after the last, the attempt times out.
    deadline: Instant,
    /// The first mismatch or, without one, the first failure.
    error: Option<LinkError>,
}

impl Attempt {
    pub fn new(candidates: Vec<SocketAddr>, now: Instant) -> Self {
        Self {
            remaining_candidates: candidates.into(),
            handshakes: Vec::new(),
            deadline: now,
            error: None,
        }
    }

    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// The sockets share one token, so an event may be that of any of them.
    pub fn handle_event(&mut self) {
        for (_, initiator) in &mut self.handshakes {
            initiator.socket.assume_readiness();
        }
    }

    /// Returns the first link whose handshake finishes, with its address. It fails once every candidate has.
    pub fn advance(
        &mut self,
        options: &DialOptions,
        registry: &Registry,
        now: Instant,
    ) -> Result<Option<(SocketAddr, Link)>, LinkError> {
        let mut index = 0;
        while let Some((_, initiator)) = self.handshakes.get_mut(index) {
            match initiator.advance() {
                Ok(true) => {
                    let (address, mut initiator) = self.handshakes.swap_remove(index);
                    initiator.socket.repeat_event(registry, options.token)?;
                    return Ok(Some((address, initiator.finish()?)));
                }
                Ok(false) => index += 1,
                Err(error) => {
                    self.handshakes.swap_remove(index);
                    self.record_error(error);
                }
            }
        }

        while self.handshakes.is_empty() || now >= self.deadline {
            let Some(address) = self.remaining_candidates.pop_front() else {
                return Err(self.error.take().unwrap_or(LinkError::HandshakeTimeout));
            };
            match start_handshake(address, options, registry) {
                Ok(initiator) => self.handshakes.push((address, initiator)),
                Err(error) => self.record_error(error),
            }
            self.deadline = now
                + if self.remaining_candidates.is_empty() {
                    HANDSHAKE_TIMEOUT
                } else {
                    CANDIDATE_DELAY
                };
        }
        Ok(None)
    }

    fn record_error(&mut self, error: LinkError) {
        let is_mismatch = |error: &LinkError| matches!(error, LinkError::Mismatch(_));
        if self
            .error
            .as_ref()
            .is_none_or(|first| !is_mismatch(first) && is_mismatch(&error))
        {
            self.error = Some(error);
        }
    }
}

fn start_handshake(
    address: SocketAddr,
    options: &DialOptions,
    registry: &Registry,
) -> Result<Initiator, LinkError> {
    let mut socket = Socket::new(TcpStream::connect(address)?, false)?;
    socket.register(registry, options.token)?;
    Initiator::start(socket, &options.target, &options.cluster_id)
}
