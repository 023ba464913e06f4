//! The thread that owns the traders' sockets and TLS. It only moves bytes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::acceptor::LOGON_TIMEOUT;
use crate::{ConnectionId, GatewayError, TlsConfig};

/// Further connections are closed at once.
const CONNECTIONS_MAX: usize = 1024;
/// One read holds about 100 orders. With [`INPUTS_MAX`], it bounds a round. Further input waits in the sockets.
const READ_BYTES: usize = 16 << 10;
pub const INPUTS_MAX: usize = 64;
/// How long the last output of an ended connection may take to leave.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub enum Input {
    Connected(Writer),
    Received(Vec<u8>),
    Disconnected,
}

/// The sending side of a connection. Dropping it ends the connection after the queued output.
pub struct Writer {
    chunks: mpsc::UnboundedSender<Vec<u8>>,
    unsent_bytes: Arc<AtomicUsize>,
    _is_open: oneshot::Sender<()>,
}

impl Writer {
    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes.load(Ordering::Relaxed)
    }

    pub fn queue_output(&self, bytes: Vec<u8>) {
        self.unsent_bytes.fetch_add(bytes.len(), Ordering::Relaxed);
        _ = self.chunks.send(bytes);
    }
}

pub struct Network {
    pub tls: Option<TlsAcceptor>,
    pub inputs: mpsc::Sender<(ConnectionId, Input)>,
    pub wake: Box<dyn Fn() + Send + Sync>,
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
    let builder = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions();
    let server =
        builder.and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key));
    Ok(Arc::new(server.map_err(|error| GatewayError::from_problem(certificate, error))?).into())
}

impl Network {
    pub fn spawn_thread(self, listener: std::net::TcpListener) -> io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        let run = move || runtime.block_on(Arc::new(self).accept_connections(listener));
        std::thread::Builder::new()
            .name("gateway-network".into())
            .spawn(run)
            .map(drop)
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let permits = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        for id in 0.. {
            let accepted = tokio::select! {
                accepted = listener.accept() => accepted,
                () = self.inputs.closed() => return,
            };
            match (accepted, permits.clone().try_acquire_owned()) {
                (Ok((socket, address)), Ok(permit)) => {
                    let network = self.clone();
                    tokio::spawn(async move {
                        let error = network
                            .serve_socket(id, socket)
                            .await
                            .err()
                            .map(tracing::field::display);
                        tracing::info!(connection = id, %address, error, "a connection ended");
                        network.send_input(id, Input::Disconnected).await;
                        drop(permit);
                    });
                }
                (Ok((_, address)), Err(_)) => {
                    tracing::warn!(%address, CONNECTIONS_MAX, "refused a connection")
                }
                (Err(error), _) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn send_input(&self, id: ConnectionId, input: Input) {
        _ = self.inputs.send((id, input)).await;
        (self.wake)();
    }

    async fn serve_socket(&self, id: ConnectionId, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => {
                self.serve_stream(id, timeout(LOGON_TIMEOUT, tls.accept(socket)).await??)
                    .await
            }
            None => self.serve_stream(id, socket).await,
        }
    }

    async fn serve_stream(
        &self,
        id: ConnectionId,
        stream: impl AsyncRead + AsyncWrite,
    ) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let ((chunks, mut queued_chunks), (_is_open, closed)) =
            (mpsc::unbounded_channel(), oneshot::channel());
        let unsent_bytes = Arc::new(AtomicUsize::new(0));
        self.send_input(
            id,
            Input::Connected(Writer {
                chunks,
                unsent_bytes: unsent_bytes.clone(),
                _is_open,
            }),
        )
        .await;
        let read_input = async {
            let mut buffer = vec![0; READ_BYTES];
            while let length @ 1.. = reader.read(&mut buffer).await? {
                self.send_input(id, Input::Received(buffer[..length].to_vec()))
                    .await;
            }
            // The answers to the last input, such as a Logout, still leave.
            self.send_input(id, Input::Disconnected).await;
            std::future::pending().await
        };
        let write_output = async {
            while let Some(chunk) = queued_chunks.recv().await {
                writer.write_all(&chunk).await?;
                writer.flush().await?;
                unsent_bytes.fetch_sub(chunk.len(), Ordering::Relaxed);
            }
            writer.shutdown().await
        };
        tokio::select! {
            result = read_input => result,
            result = write_output => result,
            () = async { _ = closed.await; sleep(CLOSE_TIMEOUT).await } => Ok(()),
        }
    }
}
