//! The replica's answers to the HTTP endpoints `/metrics` and `/ready`.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use kestrel_protocol::status::ReplicaState;
use kestrel_transport::{Monitored, bind_socket, serve_monitoring};

use crate::error::ServerError;
use crate::shared::Shared;

pub fn bind(address: SocketAddr) -> Result<TcpListener, ServerError> {
    bind_socket(address).map_err(|cause| ServerError::Listen { address, cause })
}

pub fn run(shared: Arc<Shared>, listener: TcpListener) -> Result<(), ServerError> {
    Ok(serve_monitoring(listener, shared.clone(), move || {
        shared.wait_for_stop();
    })?)
}

impl Monitored for Shared {
    fn encode_metrics(&self) -> String {
        let peer_count = self.identity.cluster.get_replica_count() - 1;
        self.metrics.expected_peers.set(peer_count as i64);
        self.metrics
            .is_event_history_incomplete
            .set((!self.streams.is_backfilled()).into());
        self.metrics.encode()
    }

    /// A replica is ready while it votes. A view change does not count against it, since one happens at every rotation.
    fn check_readiness(&self) -> Result<(), String> {
        let status = self.status.lock().clone();
        match status.state {
            ReplicaState::Active | ReplicaState::ChangingView => Ok(()),
            ReplicaState::Starting | ReplicaState::Fenced | ReplicaState::Impaired => {
                let cause = status
                    .waiting_for
                    .map(|cause| format!(", waiting for {cause}"))
                    .unwrap_or_default();
                Err(format!("{:?}{cause}", status.state))
            }
        }
    }
}
