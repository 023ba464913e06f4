//! The HTTP endpoints `/metrics` and `/ready` of a replica, relay or gateway.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;

use crate::{AcceptedConnection, AsyncAcceptor, ConnectionLimits, bind_socket};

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

/// A process that answers the endpoints.
pub trait Monitored: Send + Sync {
    /// Returns the OpenMetrics text.
    fn encode_metrics(&self) -> String;

    /// Returns why the process cannot serve, if it cannot.
    fn check_readiness(&self) -> Result<(), String>;
}

/// Serves the endpoints on the calling thread until `wait_for_stop` returns.
pub fn serve_monitoring(
    listener: TcpListener,
    monitored: Arc<dyn Monitored>,
    wait_for_stop: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    run_endpoints(listener, monitored, async {
        _ = tokio::task::spawn_blocking(wait_for_stop).await;
    })
}

/// Binds `address`, and serves the endpoints on a new thread until the process ends.
pub fn spawn_monitoring(address: SocketAddr, monitored: Arc<dyn Monitored>) -> io::Result<()> {
    let listener = bind_socket(address)?;
    let serve = move || {
        if let Err(error) = run_endpoints(listener, monitored, std::future::pending()) {
            tracing::error!(%address, %error, "cannot serve the metrics");
        }
    };
    thread::Builder::new()
        .name("http".into())
        .spawn(serve)
        .map(drop)
}

fn run_endpoints(
    listener: TcpListener,
    monitored: Arc<dyn Monitored>,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let routes = Router::new()
        .route("/metrics", get(serve_metrics))
        .route("/ready", get(serve_readiness))
        .with_state(monitored);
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
        stop.await;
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

async fn serve_metrics(State(monitored): State<Arc<dyn Monitored>>) -> impl IntoResponse {
    (
        [(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)],
        monitored.encode_metrics(),
    )
}

async fn serve_readiness(State(monitored): State<Arc<dyn Monitored>>) -> impl IntoResponse {
    match monitored.check_readiness() {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(cause) => (StatusCode::SERVICE_UNAVAILABLE, cause + "\n"),
    }
}
