//! The HTTP endpoints `/metrics` and `/ready`.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use kestrel_protocol::status::ReplicaState;

use crate::error::ServerError;
use crate::shared::Shared;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn bind(address: SocketAddr) -> Result<TcpListener, ServerError> {
    let listener =
        TcpListener::bind(address).map_err(|cause| ServerError::Listen { address, cause })?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

pub fn run(shared: Arc<Shared>, listener: TcpListener) -> Result<(), ServerError> {
    let routes = Router::new()
        .route("/metrics", get(serve_metrics))
        .route("/ready", get(serve_readiness));
    let routes = routes.with_state(Arc::clone(&shared));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        tokio::select! {
            result = axum::serve(tokio::net::TcpListener::from_std(listener)?, routes) => Ok(result?),
            _ = tokio::task::spawn_blocking(move || shared.wait_for_stop()) => Ok(()),
        }
    })
}

async fn serve_metrics(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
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
        ReplicaState::Starting | ReplicaState::Fenced => {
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
