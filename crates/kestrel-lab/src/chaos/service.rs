//! The relay and the FIX gateway as child processes: `kestrel-lab relay` and `kestrel-lab gateway`.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, Stdio};

use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, ensure};

use kestrel_config::{ClusterConfig, ClusterDirectory};
use kestrel_gateway::{GatewayConfig, Server};
use kestrel_relay::{Relay, RelayOptions};

pub(super) const GATEWAY_CONFIG_NAME: &str = "gateway.toml";
/// The relay logs the frames that it has sent to clients in each such interval.
const STATISTICS_INTERVAL: Duration = Duration::from_millis(500);
const FRAME_COUNT_PREFIX: &str = "frames_to_clients=";

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    #[arg(long, value_name = "IP:PORT")]
    listen_address: SocketAddr,
}

/// Installs the log, and ends the process with its standard input, so that it never outlives its parent.
fn prepare_process(arguments: &Arguments) -> anyhow::Result<(ClusterDirectory, ClusterConfig)> {
    tracing_subscriber::fmt()
        .with_writer(io::stderr)
        .with_ansi(false)
        .with_target(false)
        .init();
    thread::spawn(|| {
        io::copy(&mut io::stdin(), &mut io::sink()).ok();
        process::exit(0);
    });
    let directory = ClusterDirectory::new(&arguments.directory);
    let config = directory.load_config()?;
    Ok((directory, config))
}

pub fn run_relay(arguments: &Arguments) -> anyhow::Result<()> {
    let (directory, config) = prepare_process(arguments)?;
    let (replica_addresses, listen_address) = (config.replica_addresses, arguments.listen_address);
    kestrel_replica::CpuLayout::detect(config.cluster.get_replica_count(), None)?
        .place_relay()
        .apply();
    let mut relay = Relay::bind(RelayOptions {
        key: directory.load_relay_key(&config.cluster, listen_address.port())?,
        configuration_files: config.configuration_files,
        cluster: config.cluster,
        replica_addresses,
        listen_address,
    })?;
    loop {
        let initial_count = relay.get_statistics().frames_to_clients;
        relay.run(STATISTICS_INTERVAL)?;
        tracing::info!(
            "{FRAME_COUNT_PREFIX}{}",
            relay.get_statistics().frames_to_clients - initial_count
        );
    }
}

pub fn run_gateway(arguments: &Arguments) -> anyhow::Result<()> {
    let (directory, config) = prepare_process(arguments)?;
    let mut gateway_config = GatewayConfig::load(
        &arguments.directory.join(GATEWAY_CONFIG_NAME),
        str::parse::<String>,
    )?;
    gateway_config.listen_address = arguments.listen_address;
    Ok(Server::bind(
        gateway_config,
        &directory,
        &config,
        std::sync::Arc::new(|| {}),
        kestrel_gateway::SocketProbes::NONE,
    )?
    .run(|| None)?)
}

/// A child process other than a replica of the [`super::LocalCluster`]. Dropping it kills the process.
pub(crate) struct Service {
    name: &'static str,
    command: Command,
    log_path: PathBuf,
    child: Option<Child>,
}

impl Service {
    /// Runs the subcommand `name` of `program` for the cluster in `directory`.
    pub fn start(
        program: &Path,
        name: &'static str,
        directory: &Path,
        address: SocketAddr,
    ) -> anyhow::Result<Self> {
        let log_path = directory.join(format!("{name}.log"));
        let mut command = Command::new(program);
        command
            .args([name, "--listen-address", &address.to_string(), "--dir"])
            .arg(directory);
        Self::spawn(name, command, log_path)
    }

    /// Runs `command`, and appends its standard error to `log_path`.
    pub fn spawn(
        name: &'static str,
        mut command: Command,
        log_path: PathBuf,
    ) -> anyhow::Result<Self> {
        let log = File::options().create(true).append(true).open(&log_path)?;
        command.stdin(Stdio::piped()).stderr(log);
        let mut service = Self {
            name,
            command,
            log_path,
            child: None,
        };
        service.restore_process()?;
        Ok(service)
    }

    /// Starts the process if it was killed. It is an error if it has stopped by itself.
    pub fn restore_process(&mut self) -> anyhow::Result<()> {
        let name = self.name;
        let child = match &mut self.child {
            Some(child) => child,
            absent => absent.insert(
                self.command
                    .spawn()
                    .with_context(|| format!("cannot run the {name}"))?,
            ),
        };
        let status = child.try_wait()?;
        ensure!(status.is_none(), "the {name} stopped by itself: {status:?}");
        Ok(())
    }

    pub fn kill_process(&mut self) -> anyhow::Result<()> {
        self.restore_process()?;
        let mut child = self.child.take().expect("the process is running");
        Ok(child.kill().and_then(|()| child.wait()).map(|_| ())?)
    }

    pub fn is_running(&self) -> bool {
        self.child.is_some()
    }

    pub fn set_paused(&self, is_paused: bool) {
        if let Some(child) = &self.child {
            super::cluster::set_process_paused(child, is_paused);
        }
    }

    /// Waits for a process that ends by itself, with any status.
    pub fn wait_for_exit(&mut self) -> anyhow::Result<()> {
        self.child
            .take()
            .map(|mut child| child.wait())
            .transpose()?;
        Ok(())
    }

    /// Returns how many frames a relay has sent to clients, over all its processes.
    pub fn count_relayed_frames(&self) -> anyhow::Result<u64> {
        let log = fs::read_to_string(&self.log_path)?;
        Ok(log
            .lines()
            .filter_map(|line| line.split_once(FRAME_COUNT_PREFIX)?.1.parse::<u64>().ok())
            .sum())
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
