//! The thread that owns the traders' sockets and TLS. It also parses the requests and formats the reports.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use kestrel_client::SessionId;
use kestrel_transport::{
    AcceptedConnection, AsyncAcceptor, ConnectionLimits, ConnectionOwner, ConnectionSlot,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::acceptor::LOGON_TIMEOUT;
use crate::metrics::{Metrics, Stage};
use crate::threads::{PlaceThread, spawn_placed_thread};
use crate::watchdog::Watchdog;
use crate::windowed_socket::WindowedSocket;
use crate::{ConnectionId, GatewayError, OutputBuffer, ParsedInput, TlsConfig};

/// One read holds about 100 orders. With [`INPUTS_MAX`], it bounds the queue to the main thread. Further input waits in the sockets.
const READ_BYTES: usize = 16 << 10;
pub const INPUTS_MAX: usize = 64;
/// Reads of one connection that the gateway has not consumed. It leaves room in a round for the other connections.
const READS_PER_CONNECTION_MAX: usize = 16;
/// How long the last output of an ended connection may take to leave.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The kernel closes a connection about 25 s after its host has vanished, also without FIX heartbeats.
const KEEPALIVE_TIME: Duration = Duration::from_secs(10);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 3;
/// The same limit while output is pending. The kernel then sends no keepalive probe, and retransmits for about 15 minutes.
/// `TCP_USER_TIMEOUT` would also close the connection of a live host that only reads slowly.
const PEER_SILENCE_MAX: Duration = Duration::from_secs(25);
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// How long a Logout has to leave after the disk has stalled.
const STALL_CLOSE_DELAY: Duration = Duration::from_millis(250);

/// Reads the kernel's state of a socket. That needs unsafe code, so the program supplies it.
#[derive(Clone, Copy)]
pub struct SocketProbes {
    /// Returns how long the peer has been silent, or zero unless it has left the kernel's packets unanswered.
    pub read_peer_silence: fn(RawFd) -> io::Result<Duration>,
    /// Returns how many more bytes fit the peer's receive window, or `None` if writes need no such limit.
    pub read_free_window: fn(RawFd) -> io::Result<Option<usize>>,
}

impl SocketProbes {
    /// Detects no vanished peer beyond what the kernel does by itself.
    pub const NONE: Self = Self {
        read_peer_silence: |_| Ok(Duration::ZERO),
        read_free_window: |_| Ok(None),
    };
}

pub enum Input {
    Connected(Writer),
    /// The connection is read further once the permit is dropped.
    Received {
        parsed: ParsedInput,
        read_time: Instant,
        permit: OwnedSemaphorePermit,
    },
    /// The trader sends nothing more. Output can still leave.
    Ended,
    /// The socket is closed.
    Disconnected,
}

/// The sending side of a connection. Dropping it ends the connection after the queued output.
pub struct Writer {
    chunks: mpsc::UnboundedSender<(OutputBuffer, Instant)>,
    unsent_bytes: Arc<AtomicUsize>,
    /// Taken when the connection is authenticated.
    slot: Option<Arc<ConnectionSlot>>,
    _is_open: oneshot::Sender<()>,
}

impl Writer {
    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes.load(Ordering::Relaxed)
    }

    pub fn queue_output(&self, buffer: OutputBuffer) {
        queue_chunk(&self.chunks, &self.unsent_bytes, buffer);
    }

    pub fn downgrade(&self) -> WeakWriter {
        WeakWriter {
            chunks: self.chunks.downgrade(),
            unsent_bytes: self.unsent_bytes.clone(),
        }
    }

    /// Protects the connection from eviction by connections that have not logged on.
    pub fn mark_authenticated(&mut self, session: SessionId) {
        if let Some(slot) = self.slot.take() {
            slot.mark_authenticated(ConnectionOwner::Other(session.0.into()));
        }
    }
}

/// A [`Writer`] that does not keep its connection open.
pub struct WeakWriter {
    chunks: mpsc::WeakUnboundedSender<(OutputBuffer, Instant)>,
    unsent_bytes: Arc<AtomicUsize>,
}

impl WeakWriter {
    pub fn queue_output(&self, buffer: OutputBuffer) {
        if let Some(chunks) = self.chunks.upgrade() {
            queue_chunk(&chunks, &self.unsent_bytes, buffer);
        }
    }
}

fn queue_chunk(
    chunks: &mpsc::UnboundedSender<(OutputBuffer, Instant)>,
    unsent_bytes: &AtomicUsize,
    buffer: OutputBuffer,
) {
    unsent_bytes.fetch_add(buffer.estimate_byte_count(), Ordering::Relaxed);
    _ = chunks.send((buffer, Instant::now()));
}

pub struct Network {
    pub tls: Option<TlsAcceptor>,
    pub inputs: mpsc::Sender<(ConnectionId, Input)>,
    pub metrics: Arc<Metrics>,
    pub watchdog: Arc<Watchdog>,
    pub wake: Box<dyn Fn() + Send + Sync>,
    pub socket_probes: SocketProbes,
}

pub fn load_tls(config: &TlsConfig) -> Result<TlsAcceptor, GatewayError> {
    let TlsConfig {
        certificate,
        private_key,
    } = config;
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain = chain.map_err(|error| GatewayError::from_problem(certificate, error))?;
    let key = PrivateKeyDer::from_pem_file(private_key)
        .map_err(|error| GatewayError::from_problem(private_key, error))?;

    let server_config = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| GatewayError::from_problem(certificate, error))?;
    Ok(Arc::new(server_config).into())
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_TIME)
        .with_interval(KEEPALIVE_INTERVAL)
        .with_retries(KEEPALIVE_PROBE_COUNT);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}

impl Network {
    pub fn spawn_thread(
        self,
        listener: std::net::TcpListener,
        limits: ConnectionLimits,
        place_thread: &PlaceThread,
    ) -> io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let acceptor = runtime.block_on(async { AsyncAcceptor::new(listener, limits) })?;
        spawn_placed_thread("gateway-network", place_thread, move || {
            runtime.block_on(Arc::new(self).accept_connections(acceptor))
        })
    }

    async fn accept_connections(self: Arc<Self>, mut acceptor: AsyncAcceptor) {
        let watchdog = self.watchdog.clone();
        tokio::spawn(async move { watchdog.check_calls().await });
        for id in 0.. {
            let connection = tokio::select! {
                connection = acceptor.accept_connection() => connection,
                () = self.inputs.closed() => return,
            };
            if !self.watchdog.is_stalled() {
                tokio::spawn(self.clone().serve_connection(id, connection));
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, id: ConnectionId, connection: AcceptedConnection) {
        let slot = Arc::new(connection.slot);
        let address = connection.address;
        tokio::select! {
            result = self.serve_socket(id, connection.stream, slot) => {
                let error = result.err().map(tracing::field::display);
                tracing::info!(connection = id, %address, error, "a connection ended");
            }
            () = async { self.watchdog.wait_for_stall().await; sleep(STALL_CLOSE_DELAY).await } => {}
            _ = connection.eviction => {
                tracing::warn!(connection = id, %address, "closed a connection, because too many have not logged on");
            }
        }
        self.send_input(id, Input::Disconnected).await;
    }

    async fn send_input(&self, id: ConnectionId, input: Input) {
        _ = self.inputs.send((id, input)).await;
        (self.wake)();
    }

    async fn serve_socket(
        &self,
        id: ConnectionId,
        socket: TcpStream,
        slot: Arc<ConnectionSlot>,
    ) -> io::Result<()> {
        configure_socket(&socket)?;
        let watch = self.watch_peer(socket.as_raw_fd());
        let socket = WindowedSocket::new(socket, self.socket_probes.read_free_window);
        let service = async {
            match &self.tls {
                Some(tls) => {
                    let stream = timeout(LOGON_TIMEOUT, tls.accept(socket)).await??;
                    self.serve_stream(id, stream, slot).await
                }
                None => self.serve_stream(id, socket, slot).await,
            }
        };
        tokio::select! {
            result = service => result,
            result = watch => result,
        }
    }

    /// Fails once the host at the other end of `socket` has vanished.
    async fn watch_peer(&self, socket: RawFd) -> io::Result<()> {
        while (self.socket_probes.read_peer_silence)(socket)? < PEER_SILENCE_MAX {
            sleep(SILENCE_CHECK_INTERVAL).await;
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    async fn serve_stream(
        &self,
        id: ConnectionId,
        stream: impl AsyncRead + AsyncWrite,
        slot: Arc<ConnectionSlot>,
    ) -> io::Result<()> {
        let (reader, mut writer) = tokio::io::split(stream);
        let (chunks, mut queued_chunks) = mpsc::unbounded_channel();
        let (_is_open, closed) = oneshot::channel();
        let unsent_bytes = Arc::new(AtomicUsize::new(0));
        let handle = Writer {
            chunks,
            unsent_bytes: unsent_bytes.clone(),
            slot: Some(slot.clone()),
            _is_open,
        };
        self.send_input(id, Input::Connected(handle)).await;

        let write_output = async {
            while let Some((chunk, release_time)) = queued_chunks.recv().await {
                let byte_count = chunk.estimate_byte_count();
                writer.write_all(&chunk.into_bytes()).await?;
                writer.flush().await?;
                self.metrics
                    .record_stage(Stage::OutputQueue, release_time.elapsed());
                unsent_bytes.fetch_sub(byte_count, Ordering::Relaxed);
            }
            writer.shutdown().await
        };
        tokio::select! {
            result = self.read_input(id, reader) => result,
            result = write_output => result,
            () = async { _ = closed.await; sleep(CLOSE_TIMEOUT).await } => Ok(()),
        }
    }

    /// Returns only after an error, so that the answers to the last input, such as a Logout, still leave.
    async fn read_input(
        &self,
        id: ConnectionId,
        mut reader: impl AsyncRead + Unpin,
    ) -> io::Result<()> {
        let permits = Arc::new(Semaphore::new(READS_PER_CONNECTION_MAX));
        let mut buffer = vec![0; READ_BYTES];
        loop {
            let permit = permits.clone().acquire_owned().await;
            let permit = permit.expect("the semaphore is never closed");
            match reader.read(&mut buffer).await? {
                0 => break,
                length => {
                    let input = Input::Received {
                        parsed: ParsedInput::from_bytes(&buffer[..length]),
                        read_time: Instant::now(),
                        permit,
                    };
                    self.send_input(id, input).await;
                }
            }
        }

        self.send_input(id, Input::Ended).await;
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn connection_is_closed_while_the_main_thread_hangs_in_a_write() {
        let listener = kestrel_transport::bind_socket(([127, 0, 0, 1], 0).into()).unwrap();
        let mut socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket
            .set_read_timeout(Some(Duration::from_secs(30)))
            .unwrap();
        let (sender, mut inputs) = mpsc::channel(INPUTS_MAX);
        let watchdog = Arc::<Watchdog>::default();
        let network = Network {
            tls: None,
            inputs: sender,
            metrics: Arc::default(),
            watchdog: watchdog.clone(),
            wake: Box::new(|| {}),
            socket_probes: SocketProbes::NONE,
        };
        let place_thread: PlaceThread = Arc::new(|| {});
        network
            .spawn_thread(listener, ConnectionLimits::detect(), &place_thread)
            .unwrap();

        let _connected = inputs.blocking_recv().unwrap();
        assert_eq!(watchdog.guard_call(|| socket.read(&mut [0])).0.unwrap(), 0);
    }
}
