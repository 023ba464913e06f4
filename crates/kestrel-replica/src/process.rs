//! A replica as a process: its signals and its pid file.

use std::path::Path;
use std::{fs, process};

use kestrel_config::{ClusterDirectory, ReplicaSettings};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::state_machine::StateMachine;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::error::ServerError;
use crate::placement::Placement;
use crate::server::{Server, ServerOptions};

/// Runs replica `id` until SIGINT, SIGTERM or a failure.
pub fn run<S: StateMachine>(
    directory: &ClusterDirectory,
    id: ReplicaId,
    settings: &ReplicaSettings,
) -> Result<(), ServerError> {
    run_with_options::<S>(
        ServerOptions::load(directory, id, settings)?,
        &directory.get_pid_path(id),
    )
}

/// Like [`run`], with `options` that the caller may have changed. `pid_path` is written only once the data directory
/// is locked, so a refused second process leaves the first one's file intact.
pub fn run_with_options<S: StateMachine>(
    options: ServerOptions,
    pid_path: &Path,
) -> Result<(), ServerError> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let signal_handle = signals.handle();
    kestrel_memory::start_prefault_thread()?;
    let mut server = Server::start::<S>(options)?;
    fs::write(pid_path, format!("{}\n", process::id())).map_err(|cause| ServerError::PidFile {
        path: pid_path.to_owned(),
        cause,
    })?;
    server.spawn("signals", &Placement::default(), move |_| {
        signals
            .forever()
            .take(1)
            .for_each(|signal| tracing::info!(signal, "stopping"));
        Ok(())
    })?;
    server.shared.wait_for_stop();
    signal_handle.close();
    if let Err(error) = fs::remove_file(pid_path) {
        tracing::warn!(path = %pid_path.display(), %error, "cannot remove the pid file");
    }
    server.wait()
}
