//! Replica processes that never outlive this process.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use kestrel_config::ClusterDirectory;
use kestrel_protocol::ids::ReplicaId;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// Pause between two checks for a signal or an exited child.
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Time for a clean shutdown before SIGKILL. A killed replica loses nothing, and only starts more slowly.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// Length of the end of a log that is searched for its last line.
const LOG_TAIL_BYTES: u64 = 4096;

/// Returns a flag that each of `signals` sets in place of its default action.
pub fn register_signals(signals: &[i32]) -> anyhow::Result<Arc<AtomicBool>> {
    let flag = Arc::new(AtomicBool::new(false));
    for &signal in signals {
        signal_hook::flag::register(signal, flag.clone())
            .context("cannot install a signal handler")?;
    }
    Ok(flag)
}

/// Records SIGINT, SIGTERM and SIGHUP in place of their default action.
pub struct StopSignal(Arc<AtomicBool>);

impl StopSignal {
    pub fn register() -> anyhow::Result<Self> {
        // SAFETY: `signal` takes no pointer. The old disposition shows whether `nohup` started this process.
        let is_hangup_ignored = unsafe { libc::signal(SIGHUP, libc::SIG_IGN) } == libc::SIG_IGN;
        let mut signals = vec![SIGINT, SIGTERM];
        signals.extend((!is_hangup_ignored).then_some(SIGHUP));
        register_signals(&signals).map(Self)
    }

    pub fn is_received(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// A replica process that has ended.
pub struct Exit {
    pub replica: ReplicaId,
    pub status: ExitStatus,
}

/// Running `kestrel replica` children. Dropping it stops them.
pub struct ReplicaProcesses {
    directory: ClusterDirectory,
    children: Vec<(ReplicaId, Child)>,
}

impl ReplicaProcesses {
    /// Starts `replicas`. Call it on the main thread: Linux kills the children when the calling thread ends.
    pub fn start(
        directory: &ClusterDirectory,
        replicas: impl Iterator<Item = ReplicaId>,
    ) -> anyhow::Result<Self> {
        let mut processes = Self {
            directory: directory.clone(),
            children: Vec::new(),
        };
        for replica in replicas {
            let child = processes
                .spawn_replica(replica)
                .with_context(|| format!("cannot start replica {replica}"))?;
            processes.children.push((replica, child));
        }
        Ok(processes)
    }

    fn spawn_replica(&self, replica: ReplicaId) -> anyhow::Result<Child> {
        let log_path = self.get_log_path(replica);
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["replica", "--dir"])
            .arg(self.directory.get_root())
            .args(["--id", &replica.to_string()]);
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        let parent_id = std::process::id();
        let bind_to_parent = move || {
            // SAFETY: this `prctl` operation takes no pointer.
            if unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as libc::c_ulong) } != 0 {
                return Err(io::Error::last_os_error());
            }
            // The parent may have died before the call.
            if std::os::unix::process::parent_id() == parent_id {
                Ok(())
            } else {
                Err(io::ErrorKind::NotFound.into())
            }
        };
        // SAFETY: the closure makes only async-signal-safe system calls and does not allocate.
        unsafe { command.pre_exec(bind_to_parent) };
        Ok(command.spawn()?)
    }

    pub fn get_log_path(&self, replica: ReplicaId) -> PathBuf {
        self.directory
            .get_replica_directory(replica)
            .join("replica.log")
    }

    /// Returns whether `replica` is a child that owns its data directory, as its pid file shows.
    pub fn has_started(&self, replica: ReplicaId) -> bool {
        let recorded_id =
            fs::read_to_string(self.directory.get_pid_path(replica)).unwrap_or_default();
        self.children
            .iter()
            .any(|(id, child)| *id == replica && recorded_id.trim() == child.id().to_string())
    }

    /// Reaps the children that have ended.
    pub fn collect_exits(&mut self) -> Vec<Exit> {
        let mut exits = Vec::new();
        self.children.retain_mut(|(replica, child)| {
            let status = child.try_wait().ok().flatten();
            exits.extend(status.map(|status| Exit {
                replica: *replica,
                status,
            }));
            status.is_none()
        });
        exits
    }

    /// Returns one line with the exit status and, after an error, the last line of the replica's log.
    pub fn describe_exit(&self, exit: &Exit) -> String {
        let summary = format!("replica {} stopped ({})", exit.replica, exit.status);
        if exit.status.code().is_none_or(|code| code == 0) {
            return summary;
        }
        let tail = self.read_log_tail(exit.replica).unwrap_or_default();
        format!(
            "{summary}: {}",
            String::from_utf8_lossy(&tail)
                .lines()
                .last()
                .unwrap_or("its log is empty")
        )
    }

    fn read_log_tail(&self, replica: ReplicaId) -> io::Result<Vec<u8>> {
        let mut log = File::open(self.get_log_path(replica))?;
        log.seek(SeekFrom::Start(
            log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES),
        ))?;
        let mut tail = Vec::new();
        log.take(LOG_TAIL_BYTES).read_to_end(&mut tail)?;
        Ok(tail)
    }

    /// Sends SIGKILL to `replica`, and forgets it.
    pub fn kill_replica(&mut self, replica: ReplicaId) {
        self.children
            .extract_if(.., |(id, _)| *id == replica)
            .for_each(|(_, child)| kill_child(child));
    }
}

fn kill_child(mut child: Child) {
    // Both calls fail only if the child has already been reaped.
    let _ = child.kill();
    let _ = child.wait();
}

impl Drop for ReplicaProcesses {
    fn drop(&mut self) {
        for (_, child) in &self.children {
            // SIGCONT lets a paused replica handle SIGTERM.
            for signal in [SIGTERM, libc::SIGCONT] {
                // SAFETY: `kill` takes no pointer, and the id of an unreaped child cannot have been reused.
                unsafe { libc::kill(child.id() as libc::pid_t, signal) };
            }
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while !self.children.is_empty() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
            self.collect_exits();
        }
        self.children
            .drain(..)
            .for_each(|(_, child)| kill_child(child));
    }
}
