//! `kestrel relay`: merges the traffic of many small clients.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use kestrel_config::load_relay_key_file;
use kestrel_relay::{Relay, RelayMetrics, RelayOptions};
use kestrel_replica::CpuLayout;
use kestrel_transport::spawn_monitoring;

use crate::arguments::DirectoryArgument;
use crate::logging::LogArguments;

const STATISTICS_INTERVAL: Duration = Duration::from_secs(10);
const METRICS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Accept clients here
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7500")]
    listen_address: SocketAddr,
    /// The relay's key from `kestrel keys` [default: the one in D/relays/ for the port of --listen-address]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Serve /metrics and /ready here, without authentication
    #[arg(long, value_name = "IP:PORT")]
    metrics_address: Option<SocketAddr>,
    #[command(flatten)]
    log: LogArguments,
}

/// A relay stores nothing, so a signal may end it at any time.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.log.install_subscriber();
    let (directory, config) = arguments.directory.load_writable()?;
    let (replica_addresses, listen_address) = (config.replica_addresses, arguments.listen_address);
    let key = match &arguments.key {
        Some(path) => load_relay_key_file(path)?,
        None => directory.load_relay_key(&config.cluster, listen_address.port())?,
    };
    CpuLayout::detect(config.cluster.get_replica_count(), None)?
        .place_relay()
        .apply();
    let mut relay = Relay::bind(RelayOptions {
        key,
        cluster: config.cluster,
        replica_addresses,
        configuration_files: config.configuration_files,
        listen_address,
    })
    .with_context(|| format!("cannot listen on {listen_address}"))?;
    tracing::info!(address = %relay.get_address()?, "relaying");
    let metrics = Arc::new(RelayMetrics::new(&mut relay));
    if let Some(address) = arguments.metrics_address {
        spawn_monitoring(address, metrics.clone())
            .with_context(|| format!("cannot listen on {address}"))?;
    }

    loop {
        for _ in 0..STATISTICS_INTERVAL.as_millis() / METRICS_INTERVAL.as_millis() {
            relay.run(METRICS_INTERVAL)?;
            metrics.copy_values(&mut relay);
        }
        tracing::info!(client_link_count = relay.get_client_link_count(), statistics = ?relay.get_statistics());
    }
}
