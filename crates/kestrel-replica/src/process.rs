//! A replica as a process: its signals, its pid file and the reload of its peers' addresses.

use std::path::Path;
use std::sync::Arc;
use std::{fs, process};

use kestrel_config::{ClusterDirectory, ReplicaSettings};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::state_machine::StateMachine;
use kestrel_transport::RemoteAddress;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::error::ServerError;
use crate::joining;
use crate::options::ServerOptions;
use crate::placement::Placement;
use crate::progress_file;
use crate::server::Server;

/// Runs replica `id` until SIGINT, SIGTERM or a failure. SIGHUP reloads the peers' addresses from `cluster.toml`.
pub fn run<S: StateMachine>(
    directory: &ClusterDirectory,
    id: ReplicaId,
    settings: &ReplicaSettings,
) -> Result<(), ServerError> {
    // SIGHUP would otherwise end the wait for membership. The reload follows once the replica runs.
    let signals = Signals::new([SIGHUP])?;
    let mut config = joining::load_config(directory, id)?;
    joining::wait_for_membership(directory, &mut config, id)?;
    let options = ServerOptions::from_config(directory, config, id, settings)?;

    let pid_path = directory.get_pid_path(id);
    let directory = directory.clone();
    let cluster = Arc::clone(&options.cluster);
    let addresses = options.replica_addresses.clone();
    run_process::<S>(options, &pid_path, signals, move || {
        reload_addresses(&directory, &cluster, &addresses)
    })
}

/// Like [`run`], with `options` that the caller may have changed. SIGHUP has no effect.
pub fn run_with_options<S: StateMachine>(
    options: ServerOptions,
    pid_path: &Path,
) -> Result<(), ServerError> {
    run_process::<S>(options, pid_path, Signals::new([SIGHUP])?, || ())
}

/// `pid_path` is written only once the data directory is locked, so a refused second process leaves the first one's
/// file intact.
fn run_process<S: StateMachine>(
    options: ServerOptions,
    pid_path: &Path,
    mut signals: Signals,
    handle_hangup: impl Fn() + Send + 'static,
) -> Result<(), ServerError> {
    signals.add_signal(SIGINT)?;
    signals.add_signal(SIGTERM)?;
    let signal_handle = signals.handle();
    if let Err(error) = kestrel_memory::start_exit_helper() {
        tracing::warn!(%error, "cannot start the exit helper; peers will notice a crash later");
    }
    kestrel_memory::start_prefault_thread()?;

    let mut server = Server::start::<S>(options)?;
    fs::write(pid_path, format!("{}\n", process::id())).map_err(|cause| ServerError::PidFile {
        path: pid_path.to_owned(),
        cause,
    })?;

    server.spawn("signals", &Placement::default(), move || {
        for signal in signals.forever() {
            if signal != SIGHUP {
                tracing::info!(signal, "stopping");
                break;
            }
            handle_hangup();
        }
        Ok(())
    })?;

    let progress_path = pid_path.with_file_name(progress_file::FILE_NAME);
    let (status, shutdown) = (Arc::clone(&server.status), Arc::clone(&server.shutdown));
    server.spawn("progress", &Placement::default(), move || {
        progress_file::record_progress(&progress_path, &status, &shutdown);
        Ok(())
    })?;

    server.shutdown.wait_for_request();
    signal_handle.close();
    if let Err(error) = fs::remove_file(pid_path) {
        tracing::warn!(path = %pid_path.display(), %error, "cannot remove the pid file");
    }
    server.wait()
}

/// A link's handshake checks the peer's key, so a wrong address can only keep that peer disconnected.
fn reload_addresses(
    directory: &ClusterDirectory,
    cluster: &Arc<Cluster>,
    addresses: &[RemoteAddress],
) {
    let cluster_id = cluster.id;
    let config = match directory.load_config() {
        Ok(config) if config.cluster.id == cluster_id => config,
        Ok(config) => {
            return tracing::warn!(expected = %cluster_id, actual = %config.cluster.id, "cluster.toml has another cluster id; keeping the addresses");
        }
        Err(error) => {
            return tracing::warn!(%error, "cannot read cluster.toml; keeping the addresses");
        }
    };

    for (replica, (current, address)) in addresses.iter().zip(config.replica_addresses).enumerate()
    {
        if current.set_address(address) {
            tracing::info!(replica, address = %current, "a replica's address has changed");
        }
    }
    kestrel_transport::update_replica_addresses(cluster, addresses);
    tracing::info!("reloaded the addresses in cluster.toml");
}
