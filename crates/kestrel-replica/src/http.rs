//! The HTTP endpoints `/metrics` and `/ready`.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use kestrel_protocol::status::ReplicaState;
use kestrel_transport::{AcceptedConnection, AsyncAcceptor, ConnectionLimits, bind_socket};

use crate::error::ServerError;
use crate::shared::Shared;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Scrapers have no key, so each connection past these evicts the oldest of the host that has the most. They fit the
/// descriptors that the main port leaves.
const CONNECTION_LIMITS: ConnectionLimits = ConnectionLimits {
    connections_max: 16,
    anonymous_max: 16,
    authenticated_max: 0,
};
/// Largest request head.
const REQUEST_BYTES_MAX: usize = 16 << 10;

pub fn bind(address: SocketAddr) -> Result<TcpListener, ServerError> {
    bind_socket(address).map_err(|cause| ServerError::Listen { address, cause })
}

pub fn run(shared: Arc<Shared>, listener: TcpListener) -> Result<(), ServerError> {
    let routes = Router::new()
        .route("/metrics", get(serve_metrics))
        .route("/ready", get(serve_readiness))
        .with_state(Arc::clone(&shared));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;

    runtime.block_on(async {
        let mut acceptor = AsyncAcceptor::new(listener, CONNECTION_LIMITS)?;
        tokio::spawn(async move {
            loop {
                tokio::spawn(serve_connection(
                    acceptor.accept_connection().await,
                    routes.clone(),
                ));
            }
        });
        _ = tokio::task::spawn_blocking(move || shared.wait_for_stop()).await;
        Ok(())
    })
}

async fn serve_connection(connection: AcceptedConnection, routes: Router) {
    let stream = TokioIo::new(connection.stream);
    let exchange = http1::Builder::new()
        .max_buf_size(REQUEST_BYTES_MAX)
        .serve_connection(stream, TowerToHyperService::new(routes));

    tokio::select! {
        result = exchange => {
            if let Err(error) = result {
                tracing::debug!(address = %connection.address, %error, "an HTTP connection failed");
            }
        }
        _ = connection.eviction => {}
    }
}

async fn serve_metrics(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    let peer_count = shared.identity.cluster.get_replica_count() - 1;
    shared.metrics.expected_peers.set(peer_count as i64);
    shared
        .metrics
        .is_event_history_incomplete
        .set((!shared.streams.is_backfilled()).into());

    (
        [(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)],
        shared.metrics.encode(),
    )
}

/// A replica is ready while it votes. A view change does not count against it, since one happens at every rotation.
async fn serve_readiness(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    let status = shared.status.lock().clone();
    match status.state {
        ReplicaState::Active | ReplicaState::ChangingView => (StatusCode::OK, "ready\n".to_owned()),
        ReplicaState::Starting | ReplicaState::Fenced | ReplicaState::Impaired => {
            let cause = status
                .waiting_for
                .map(|cause| format!(", waiting for {cause}"))
                .unwrap_or_default();
            (
                StatusCode::SERVICE_UNAVAILABLE,
                format!("{:?}{cause}\n", status.state),
            )
        }
    }
}
