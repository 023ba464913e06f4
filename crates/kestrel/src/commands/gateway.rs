//! `kestrel gateway`: FIX 4.4 in front of the client library.

use std::path::PathBuf;

use kestrel_gateway::{Application, GatewayConfig, Server};

use crate::arguments::DirectoryArgument;
use crate::logging::LogArguments;
use crate::processes::StopSignal;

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

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.log.install_subscriber();
    let default_path = arguments
        .directory
        .get_directory()
        .get_root()
        .join("gateway.toml");
    let gateway_config = GatewayConfig::load(&arguments.config.unwrap_or(default_path))?;
    if arguments.echo {
        return run_server(Server::bind_echo(gateway_config)?);
    }

    let (directory, config) = arguments.directory.load()?;
    run_server(Server::bind(gateway_config, &directory, &config)?)
}

/// Until here a signal ends the process at once, which is safe: no trader is logged on, and the start can be repeated.
fn run_server(server: Server<impl Application>) -> anyhow::Result<()> {
    let signal = StopSignal::register()?;
    Ok(server.run(|| signal.is_received())?)
}
