//! Accepts TCP connections within [`ConnectionLimits`]: for [`crate::Listener`], and for Tokio servers.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use crate::limiter::{ConnectionLimiter, ConnectionLimits, ConnectionSlot};

/// Lets every client of a large deployment reconnect at once without a dropped SYN.
const ACCEPT_BACKLOG: i32 = 4096;
/// Delay before accepting again while evicted connections are closing, or after a failure.
pub(crate) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(1);
/// Least time between two warnings of one kind, so that a flood cannot fill the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Returns a non-blocking listening socket. `[::]` serves IPv4 too, also on a host without IPv6.
pub fn bind_socket(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = match Socket::new(Domain::for_address(address), Type::STREAM, None) {
        Err(error)
            if address.is_ipv6()
                && address.ip().is_unspecified()
                && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) =>
        {
            return bind_socket((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        result => result?,
    };

    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(ACCEPT_BACKLOG)?;
    Ok(socket.into())
}

/// Allows one warning per [`WARNING_INTERVAL`].
#[derive(Default)]
pub(crate) struct WarningLimiter {
    next_time: Option<Instant>,
}

impl WarningLimiter {
    pub fn admit_warning(&mut self, now: Instant) -> bool {
        let is_admitted = self.next_time.is_none_or(|time| time <= now);
        if is_admitted {
            self.next_time = Some(now + WARNING_INTERVAL);
        }
        is_admitted
    }
}

/// Handles a failed `accept`. No failure ends the listener: the caller retries after [`ACCEPT_RETRY_DELAY`].
pub(crate) fn handle_accept_error(
    error: &io::Error,
    limiter: &ConnectionLimiter,
    warnings: &mut WarningLimiter,
) {
    if matches!(
        Errno::from_io_error(error),
        Some(Errno::MFILE | Errno::NFILE)
    ) {
        limiter.evict_anonymous_connection();
    }
    if error.kind() != ErrorKind::ConnectionAborted && warnings.admit_warning(Instant::now()) {
        tracing::warn!(%error, "cannot accept a connection");
    }
}

/// A plain TCP connection from an [`AsyncAcceptor`].
pub struct AcceptedConnection {
    pub stream: TcpStream,
    pub address: SocketAddr,
    /// Keep it until `stream` is dropped. Any thread may mark it as authenticated.
    pub slot: ConnectionSlot,
    /// Completes when the connection is evicted. Drop `stream` and `slot` at once then.
    pub eviction: oneshot::Receiver<()>,
}

/// A listening socket for a Tokio server that speaks its own protocol.
pub struct AsyncAcceptor {
    listener: TcpListener,
    limiter: ConnectionLimiter,
    warnings: WarningLimiter,
}

impl AsyncAcceptor {
    /// Takes a socket from [`bind_socket`]. It must be called within a Tokio runtime.
    pub fn new(listener: std::net::TcpListener, limits: ConnectionLimits) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        Ok(Self {
            listener: TcpListener::from_std(listener)?,
            limiter: ConnectionLimiter::new(limits),
            warnings: WarningLimiter::default(),
        })
    }

    /// Waits for the next connection. It is cancel-safe.
    pub async fn accept_connection(&mut self) -> AcceptedConnection {
        loop {
            // Earlier connections read their input first. Otherwise a burst would evict them unread.
            tokio::task::yield_now().await;

            if self.limiter.can_accept() {
                match self.listener.accept().await {
                    Ok((stream, address)) => {
                        let (sender, eviction) = oneshot::channel();
                        let slot = self
                            .limiter
                            .add_connection(address.ip(), move || _ = sender.send(()));
                        return AcceptedConnection {
                            stream,
                            address,
                            slot,
                            eviction,
                        };
                    }
                    Err(error) => handle_accept_error(&error, &self.limiter, &mut self.warnings),
                }
            }
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}
