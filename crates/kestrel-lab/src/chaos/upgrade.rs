//! The start of a run on an earlier release, whose processes are killed under load and leave their directories.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::ensure;
use kestrel_config::DevelopmentOptions;

use super::cluster::LocalCluster;
use super::load::CLIENT_COUNT;
use super::operator::run_command;
use super::service::Service;
use super::{Arguments, REPLICA_HOST};
use crate::history::{Status, read_history};

const HISTORY_NAME: &str = "released.khist";
/// The load after the first stable checkpoint, which the upgraded replicas must replay.
const TAIL_DURATION: Duration = Duration::from_secs(2);
/// The load outlasts the first checkpoint interval by this much.
const LOAD_MARGIN_SECONDS: u64 = 12;

/// A directory with the `kestrel` and `kestrel-lab` binaries of a release.
#[derive(Clone, Copy)]
pub(super) struct Release<'a>(pub &'a Path);

impl Release<'_> {
    fn get_lab_program(self) -> PathBuf {
        self.0.join("kestrel-lab")
    }

    /// The cluster has that release's default limits.
    pub fn create_cluster(self, root: &Path, options: &DevelopmentOptions) -> anyhow::Result<()> {
        let mut arguments = format!(
            "cluster init --replicas {} --clients {} --base-port {} --hosts {REPLICA_HOST}",
            options.replica_count, options.client_count, options.base_port
        );
        if let Some(port) = options.metrics_base_port {
            arguments += &format!(" --metrics-base-port {port}");
        }
        run_command(&self.0.join("kestrel"), root, &arguments)
    }

    /// Runs the release's replicas, gateway and load past a checkpoint, and kills the replicas and the gateway.
    pub fn run_until_killed(
        self,
        arguments: &Arguments,
        cluster: &mut LocalCluster,
        gateway_address: SocketAddr,
    ) -> anyhow::Result<()> {
        let (program, root) = (self.get_lab_program(), cluster.get_path().to_owned());
        let start_service = |name, options: String| {
            let mut command = Command::new(std::path::absolute(&program)?);
            command.args([name, "--dir", "."]).args(options.split(' '));
            command.current_dir(&root);
            Service::spawn(name, command, root.join(format!("released-{name}.log")))
        };
        let mut services = (0..arguments.replicas)
            .map(|index| start_service("replica", format!("--id {index}")))
            .collect::<anyhow::Result<Vec<_>>>()?;
        if arguments.fix_rate > 0 {
            let options = format!("--listen-address {gateway_address}");
            services.push(start_service("gateway", options)?);
        }

        let interval_us = cluster
            .get_config()
            .cluster
            .get_limits()
            .checkpoint_interval_us;
        let options = format!(
            "--rate {} --seconds {} --sessions {} --clients {CLIENT_COUNT} --seed {} --timeout 3 \
             --history {HISTORY_NAME} --report released.json --quiet",
            arguments.rate,
            interval_us / 1_000_000 + LOAD_MARGIN_SECONDS,
            arguments.sessions,
            arguments.seed.wrapping_add(1),
        );
        let mut bench = start_service("bench", options)?;
        cluster.wait_until("the release has a stable checkpoint", |cluster| {
            let entries = cluster.get_data_directory(0).join("checkpoints").read_dir();
            let mut paths = entries
                .into_iter()
                .flatten()
                .flatten()
                .map(|entry| entry.path());
            paths.any(|path| {
                path.extension()
                    .is_some_and(|extension| extension == "proof")
            })
        })?;
        sleep(TAIL_DURATION);
        services.iter_mut().try_for_each(Service::kill_process)?;
        bench.wait_for_exit()
    }
}

/// Returns the history of the release's load, and how many of its requests the kill left unanswered.
pub(super) fn read_released_history(root: &Path) -> anyhow::Result<(PathBuf, u64)> {
    let (path, mut completed_count, mut unanswered_count) = (root.join(HISTORY_NAME), 0, 0);
    read_history(&path, |row| {
        completed_count += u64::from(matches!(row.status, Status::Completed(_)));
        unanswered_count += u64::from(row.status == Status::Unanswered);
        Ok(())
    })?;
    ensure!(completed_count > 0, "the release completed no request");
    Ok((path, unanswered_count))
}
