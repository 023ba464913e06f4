//! The replica's answers to the HTTP endpoints `/metrics` and `/ready`.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use kestrel_protocol::status::ReplicaState;
use kestrel_stream::StreamService;
use kestrel_transport::{Monitored, bind_socket, serve_monitoring};

use crate::error::ServerError;
use crate::metrics::Metrics;
use crate::shutdown::Shutdown;
use crate::status::PublishedStatus;

pub fn bind(address: SocketAddr) -> Result<TcpListener, ServerError> {
    bind_socket(address).map_err(|cause| ServerError::Listen { address, cause })
}

pub struct HttpThread {
    pub metrics: Arc<Metrics>,
    pub status: Arc<PublishedStatus>,
    pub streams: StreamService,
    pub peer_count: usize,
}

impl HttpThread {
    pub fn run(self, listener: TcpListener, shutdown: Arc<Shutdown>) -> Result<(), ServerError> {
        let wait_for_stop = move || shutdown.wait_for_request();
        Ok(serve_monitoring(listener, Arc::new(self), wait_for_stop)?)
    }
}

impl Monitored for HttpThread {
    fn encode_metrics(&self) -> String {
        // A hung node cannot record its own state.
        self.metrics.record_status(&self.status.get_status());
        self.metrics.expected_peers.set(self.peer_count as i64);
        self.metrics
            .is_event_history_incomplete
            .set((!self.streams.is_backfilled()).into());
        self.metrics.encode()
    }

    /// A replica is ready while it votes and hears a quorum. A view change does not count against it, since one happens at every rotation.
    fn check_readiness(&self) -> Result<(), String> {
        let status = self.status.get_status();
        match status.state {
            ReplicaState::Active | ReplicaState::ChangingView => Ok(()),
            ReplicaState::Starting
            | ReplicaState::Fenced
            | ReplicaState::Impaired
            | ReplicaState::NoQuorum => {
                let cause = status
                    .waiting_for
                    .map(|cause| format!(", waiting for {cause}"))
                    .unwrap_or_default();
                Err(format!("{:?}{cause}", status.state))
            }
        }
    }
}
