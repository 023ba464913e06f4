//! `kestrel gateway`: FIX 4.4 in front of the client library.

use std::path::PathBuf;
use std::sync::Arc;

use kestrel_client::Endpoints;
use kestrel_gateway::{Echo, GatewayConfig, Server, Trading};

use crate::arguments::DirectoryArgument;
use crate::logging::LogArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The gateway's settings and sessions [default: D/gateway.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Echo orders instead of trading, without a cluster or stored state, for FIX session conformance tests
    #[arg(long)]
    echo: bool,
    #[command(flatten)]
    log: LogArguments,
}

/// Nothing leaves the gateway before its journal holds the cause, so a signal may end it at any time.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.log.install_subscriber();
    let default_path = arguments
        .directory
        .get_directory()
        .get_root()
        .join("gateway.toml");
    let gateway_config = GatewayConfig::load(&arguments.config.unwrap_or(default_path))?;
    if arguments.echo {
        return Ok(Server::bind(gateway_config, None)?.run(Echo::default())?);
    }
    let (directory, config) = arguments.directory.load()?;
    let client = gateway_config.client;
    let key = Arc::new(directory.load_client_key(&config, client)?);
    let mut server = Server::bind(gateway_config, Some((config.cluster.id, client)))?;
    let trading = Trading::connect(&mut server, Endpoints::from_config(&config), key)?;
    Ok(server.run(trading)?)
}
