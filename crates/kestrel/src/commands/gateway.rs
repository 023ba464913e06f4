//! `kestrel gateway`: FIX 4.4 in front of the client library.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use kestrel_gateway::{Application, GatewayConfig, Server, ServerCommand};
use kestrel_replica::CpuLayout;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::arguments::DirectoryArgument;
use crate::logging::LogArguments;
use crate::processes::register_signals;
use crate::time_zones::parse_time_zone;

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
    let reload_flag = register_signals(&[SIGHUP])?;
    arguments.log.install_subscriber();
    let default_path = arguments
        .directory
        .get_directory()
        .get_root()
        .join("gateway.toml");
    let path = arguments.config.unwrap_or(default_path);
    let gateway_config = GatewayConfig::load(&path, parse_time_zone)?;
    if arguments.echo {
        return run_server(Server::bind_echo(gateway_config)?, &path, &reload_flag);
    }

    let (directory, config) = arguments.directory.load_writable()?;
    let layout = Mutex::new(CpuLayout::detect(config.cluster.get_replica_count(), None)?);
    let place_thread = move || {
        layout
            .lock()
            .expect("no holder panics")
            .place_client()
            .apply()
    };
    let server = Server::bind(
        gateway_config,
        &directory,
        &config,
        Arc::new(place_thread),
        crate::peer_silence::SOCKET_PROBES,
    )?;
    run_server(server, &path, &reload_flag)
}

/// Until here SIGINT or SIGTERM ends the process at once, which is safe: no trader is logged on, and the start can be repeated.
fn run_server(
    server: Server<impl Application>,
    config_path: &Path,
    reload_flag: &AtomicBool,
) -> anyhow::Result<()> {
    let stop_flag = register_signals(&[SIGINT, SIGTERM])?;
    let poll_command = || {
        if stop_flag.load(Ordering::Relaxed) {
            return Some(ServerCommand::Stop);
        } else if !reload_flag.swap(false, Ordering::Relaxed) {
            return None;
        }
        GatewayConfig::load(config_path, parse_time_zone)
            .inspect_err(|error| tracing::error!(%error, "cannot reload the sessions"))
            .map(|config| ServerCommand::Reload(config.into()))
            .ok()
    };
    Ok(server.run(poll_command)?)
}
