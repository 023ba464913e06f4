//! `kestrel relay`: merges the traffic of many small clients.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use kestrel_relay::{Relay, RelayOptions};

use crate::arguments::DirectoryArgument;
use crate::logging::LogArguments;

const STATISTICS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Accept clients here
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7500")]
    listen_address: SocketAddr,
    #[command(flatten)]
    log: LogArguments,
}

/// A relay stores nothing, so a signal may end it at any time.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.log.install_subscriber();
    let (_, config) = arguments.directory.load()?;
    let (replica_addresses, listen_address) = (config.replica_addresses, arguments.listen_address);
    let mut relay = Relay::bind(RelayOptions {
        cluster: config.cluster,
        replica_addresses,
        listen_address,
    })
    .with_context(|| format!("cannot listen on {listen_address}"))?;
    tracing::info!(address = %relay.get_address()?, "relaying");
    loop {
        relay.run(STATISTICS_INTERVAL)?;
        tracing::info!(client_link_count = relay.get_client_link_count(), statistics = ?relay.get_statistics());
    }
}
