//! A development cluster of replica processes on this machine.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use kestrel_client::{Endpoints, query_status};
use kestrel_config::{
    ClusterConfig, ClusterDirectory, DEFAULT_BASE_PORT, DevelopmentOptions,
    create_development_cluster, find_free_ports,
};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::status::{ReplicaState, ReplicaStatus};
use kestrel_storage::{RealDisk, StorageOptions, Store};
use tempfile::TempDir;

use super::filter::Faults;
use crate::bench::{BenchArguments, Control, Report, RunArguments, run_bench};
use crate::verify::{VerifyArguments, verify_histories};

/// Longest wait for the cluster to reach a state. A rejoin can need two scheduled rotations and a state transfer.
const WAIT_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const STATUS_TIMEOUT: Duration = Duration::from_millis(300);

/// Dropping it kills the processes and removes the directory.
pub struct LocalCluster {
    /// The `kestrel-lab` binary, which runs each replica.
    program: PathBuf,
    config: ClusterConfig,
    filtered: Vec<usize>,
    children: Vec<Option<Child>>,
    /// What each replica was last told. It is told again after a restart.
    faults: Vec<Faults>,
    root: TempDir,
}

pub(super) fn set_process_paused(child: &Child, is_paused: bool) {
    let signal = if is_paused {
        libc::SIGSTOP
    } else {
        libc::SIGCONT
    };
    // SAFETY: the call takes only integers. The child has not been reaped, so the id is still its own.
    unsafe { libc::kill(child.id() as i32, signal) };
}

pub(super) fn copy_directory(source: &Path, target: &Path) -> anyhow::Result<()> {
    let status = Command::new("cp")
        .arg("-a")
        .args([source, target])
        .status()?;
    ensure!(status.success(), "cannot copy {source:?}");
    Ok(())
}

/// Writes `cluster.toml`, all keys and the replicas' empty data directories.
pub(super) fn write_cluster_files(root: &Path, options: &DevelopmentOptions) -> anyhow::Result<()> {
    create_development_cluster(
        &ClusterDirectory::new(root),
        options,
        |cluster, id, path| {
            let disk = Arc::new(RealDisk::new(path));
            Ok(
                Store::new(disk, Arc::clone(cluster), id, StorageOptions::default())
                    .initialize()?,
            )
        },
    )?;
    Ok(())
}

impl LocalCluster {
    /// Creates a cluster under `parent` and waits until it is active. Only the `filtered` replicas accept [`Faults`].
    /// The default base port selects free ports.
    pub fn start(
        program: &Path,
        parent: &Path,
        mut options: DevelopmentOptions,
        filtered: Vec<usize>,
    ) -> anyhow::Result<Self> {
        if options.base_port == DEFAULT_BASE_PORT {
            options.base_port = find_free_ports(options.replica_count as u16)?;
        }
        let mut cluster = Self::create(program, parent, filtered, |root| {
            write_cluster_files(root, &options)
        })?;
        cluster.heal()?;
        cluster.wait_until_active()?;
        Ok(cluster)
    }

    /// Creates a directory under `parent`, which `write_files` fills. [`Self::heal`] starts the replicas.
    pub(super) fn create(
        program: &Path,
        parent: &Path,
        filtered: Vec<usize>,
        write_files: impl FnOnce(&Path) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let root = TempDir::with_prefix_in("kestrel-", parent)
            .with_context(|| format!("cannot write to {parent:?}"))?;
        write_files(root.path())?;
        let config = ClusterDirectory::new(root.path()).load_config()?;
        let replica_count = config.cluster.get_replica_count();
        Ok(Self {
            program: program.to_owned(),
            config,
            filtered,
            children: (0..replica_count).map(|_| None).collect(),
            faults: vec![Faults::default(); replica_count],
            root,
        })
    }

    pub(super) fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    /// Reads the configurations that the processes have stored, and returns the number of the latest.
    pub(super) fn reload_config(&mut self) -> anyhow::Result<u64> {
        self.config = ClusterDirectory::new(self.get_path()).load_config()?;
        Ok(self.config.cluster.get_configuration_number())
    }

    /// Returns the replica's process, which may then stop by itself. The caller must end it.
    pub(super) fn detach_process(&mut self, index: usize) -> Option<Child> {
        self.children[index].take()
    }

    pub fn get_path(&self) -> &Path {
        self.root.path()
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        ClusterDirectory::new(self.get_path()).get_data_directory(ReplicaId(index as u16))
    }

    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_path().join(format!("replica-{index}.log"))
    }

    pub fn get_replica_count(&self) -> usize {
        self.children.len()
    }

    pub fn iter_process_ids(&self) -> impl Iterator<Item = u32> {
        self.children.iter().flatten().map(Child::id)
    }

    /// Leaves the directory behind, with the history and the replicas' logs.
    pub fn keep_directory(&mut self) {
        self.root.disable_cleanup(true);
    }

    pub fn start_replica(&mut self, index: usize) -> anyhow::Result<()> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.get_log_path(index))?;
        let mut command = Command::new(&self.program);
        command
            .args(["replica", "--id", &index.to_string(), "--dir"])
            .arg(self.get_path());
        command
            .args(self.filtered.contains(&index).then_some("--filter"))
            .stdin(Stdio::piped())
            .stderr(log);
        self.children[index] = Some(
            command
                .spawn()
                .with_context(|| format!("cannot run {:?}", self.program))?,
        );
        self.set_faults(index, &self.get_faults(index))
    }

    /// Kills the replicas at once. It is an error if one had stopped by itself.
    pub fn kill_replicas(&mut self, indexes: &[usize]) -> anyhow::Result<()> {
        self.check_processes()?;
        let mut children: Vec<Child> = indexes
            .iter()
            .filter_map(|index| self.children[*index].take())
            .collect();
        children.iter_mut().try_for_each(Child::kill)?;
        Ok(children
            .iter_mut()
            .try_for_each(|child| child.wait().map(|_| ()))?)
    }

    pub fn set_paused(&self, index: usize, is_paused: bool) {
        if let Some(child) = &self.children[index] {
            set_process_paused(child, is_paused);
        }
    }

    pub fn get_faults(&self, index: usize) -> Faults {
        self.faults[index].clone()
    }

    /// Replaces all faults of the replica.
    pub fn set_faults(&mut self, index: usize, faults: &Faults) -> anyhow::Result<()> {
        self.faults[index] = faults.clone();
        if let Some(input) = self.children[index]
            .as_mut()
            .and_then(|child| child.stdin.as_mut())
        {
            writeln!(input, "{}", serde_json::to_string(faults)?)
                .with_context(|| format!("replica {index} has stopped"))?;
        }
        Ok(())
    }

    /// Drops the traffic from `side` to the other replicas and to and from the clients and, unless `is_one_way`, from
    /// the other replicas to `side`. Liars keep lying.
    pub fn partition_network(&mut self, side: &[usize], is_one_way: bool) -> anyhow::Result<()> {
        for index in
            (0..self.get_replica_count()).filter(|index| !is_one_way || side.contains(index))
        {
            let is_across =
                |peer: &ReplicaId| side.contains(&peer.to_index()) != side.contains(&index);
            let blocked_peers = self
                .config
                .cluster
                .iter_replicas()
                .filter(is_across)
                .collect();
            self.set_faults(
                index,
                &Faults {
                    blocked_peers,
                    blocks_clients: side.contains(&index),
                    ..self.get_faults(index)
                },
            )?;
        }
        Ok(())
    }

    pub fn wipe_disk(&mut self, index: usize) -> anyhow::Result<()> {
        self.kill_replicas(&[index])?;
        Ok(fs::remove_dir_all(self.get_data_directory(index))?)
    }

    /// Starts, resumes and reconnects every replica, and makes it honest.
    pub fn heal(&mut self) -> anyhow::Result<()> {
        self.faults.fill(Faults::default());
        self.restore_replicas()
    }

    /// Starts, resumes and reconnects every replica. Liars keep lying.
    pub fn restore_replicas(&mut self) -> anyhow::Result<()> {
        for index in 0..self.get_replica_count() {
            if self.children[index].is_none() {
                self.start_replica(index)?;
            }
            self.set_paused(index, false);
            let Faults {
                misbehaviours,
                seed,
                ..
            } = self.get_faults(index);
            self.set_faults(
                index,
                &Faults {
                    misbehaviours,
                    seed,
                    ..Faults::default()
                },
            )?;
        }
        Ok(())
    }

    /// Fails if a replica has stopped by itself.
    pub fn check_processes(&mut self) -> anyhow::Result<()> {
        for index in 0..self.get_replica_count() {
            if let Some(status) = self.children[index]
                .as_mut()
                .map(Child::try_wait)
                .transpose()?
                .flatten()
            {
                let log = fs::read_to_string(self.get_log_path(index))?;
                let last_lines = Vec::from_iter(log.lines().rev().take(3));
                bail!(
                    "replica {index} stopped by itself ({status}); its last lines, newest first: {last_lines:?}"
                );
            }
        }
        Ok(())
    }

    /// Returns the status of each replica that answers.
    pub fn query_statuses(&self) -> Vec<ReplicaStatus> {
        query_status(&Endpoints::from_config(&self.config), STATUS_TIMEOUT)
            .into_iter()
            .flatten()
            .collect()
    }

    /// Returns the status of an active replica in the highest view.
    pub fn query_newest_status(&mut self) -> anyhow::Result<ReplicaStatus> {
        let mut newest = None;
        self.wait_until("a replica is active", |cluster| {
            let active = cluster
                .query_statuses()
                .into_iter()
                .filter(|status| status.state == ReplicaState::Active);
            newest = active.max_by_key(|status| status.view);
            newest.is_some()
        })?;
        newest.context("no replica is active")
    }

    pub fn wait_until(
        &mut self,
        description: &str,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !condition(self) {
            self.check_processes()?;
            if Instant::now() >= deadline {
                let statuses: String = self
                    .query_statuses()
                    .iter()
                    .map(|status| format!("\n{status:?}"))
                    .collect();
                bail!("timed out waiting until {description}:{statuses}");
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub fn wait_until_active(&mut self) -> anyhow::Result<()> {
        self.wait_until("every replica is active", |cluster| {
            let statuses = cluster.query_statuses();
            statuses
                .iter()
                .filter(|status| status.state == ReplicaState::Active)
                .count()
                == cluster.get_replica_count()
        })
    }

    /// Waits until a further timed request completes.
    pub fn wait_for_completion(&mut self, control: &Control) -> anyhow::Result<()> {
        let completed_count = control.completed_count.load(Relaxed);
        self.wait_until("a request completes", |_| {
            control.completed_count.load(Relaxed) > completed_count
        })
    }

    /// Runs `bench`, calls `inject_faults` when its timed load begins, and verifies the history.
    pub fn run_verified_load(
        &mut self,
        bench: BenchArguments,
        inject_faults: impl FnOnce(&mut Self, &Control) -> anyhow::Result<()>,
    ) -> anyhow::Result<Report> {
        let history = self.get_path().join("history.khist");
        let bench = BenchArguments {
            directory: self.get_path().into(),
            history: Some(history.clone()),
            run: RunArguments {
                quiet: true,
                ..bench.run
            },
            ..bench
        };
        let control = Control::default();
        let report = thread::scope(|scope| {
            let load = scope.spawn(|| run_bench(&bench, &control));
            while control.start_ns.get().is_none() && !load.is_finished() {
                thread::sleep(Duration::from_millis(2));
            }
            let result = if load.is_finished() {
                Ok(())
            } else {
                inject_faults(self, &control)
            };
            control.is_stopped.fetch_or(result.is_err(), Relaxed);
            result.and(load.join().expect("the load thread panicked"))
        })?;
        self.check_processes()?;
        let verdict = verify_histories(&VerifyArguments {
            quiet: true,
            ..VerifyArguments::new(self.get_path(), vec![history])
        })?;
        ensure!(verdict.is_valid(), "verification failed:\n{verdict}");
        Ok(report)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        for child in self.children.iter_mut().flatten() {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
