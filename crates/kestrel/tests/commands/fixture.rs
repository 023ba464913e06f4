//! Temporary clusters, and helpers that run `kestrel`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use kestrel_client::{Client, ClientId, Endpoints, Options};
use kestrel_config::{ClusterConfig, ClusterDirectory, DevelopmentOptions, find_free_ports};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::ReplicaId;
use kestrel_storage::{RealDisk, StorageOptions, Store};
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_kestrel");
/// Generous, because several clusters share two cores.
pub const TIMEOUT: Duration = Duration::from_secs(90);

/// Kills its process when dropped.
pub struct Process(pub Child);

impl Process {
    pub fn send_signal(&self, signal: i32) {
        send_signal(self.0.id(), signal);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// SIGSTOP takes effect in each thread only once that is scheduled, so for it this waits until all have stopped.
pub fn send_signal(process_id: u32, signal: i32) {
    // SAFETY: `kill` takes no pointer.
    assert_eq!(unsafe { libc::kill(process_id as libc::pid_t, signal) }, 0);
    if signal == libc::SIGSTOP {
        wait_until("every thread has stopped", || is_stopped(process_id));
    }
}

fn is_stopped(process_id: u32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
    threads.all(|thread| {
        fs::read_to_string(thread.unwrap().path().join("stat"))
            .is_ok_and(|status| status.contains(") T "))
    })
}

/// Returns whether the process exists and is not a zombie.
pub fn is_running(process_id: u32) -> bool {
    fs::read_to_string(format!("/proc/{process_id}/stat"))
        .is_ok_and(|status| !status.contains(") Z "))
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout while waiting until {description}"
        );
        thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

pub fn join_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

/// A temporary directory that is both the working directory and the cluster directory of its commands.
pub struct Fixture {
    replicas: Vec<Option<Process>>,
    root: TempDir,
}

impl Fixture {
    pub fn create_empty() -> Self {
        Self {
            replicas: Vec::new(),
            root: TempDir::new().unwrap(),
        }
    }

    /// Runs `kestrel cluster init`.
    pub fn create_cluster(replica_count: u16) -> Self {
        let fixture = Self::create_empty();
        let base_port = find_free_ports(replica_count).unwrap();
        fixture.run(&format!(
            "cluster init --replicas {replica_count} --clients 3 --base-port {base_port}"
        ));
        fixture
    }

    /// Creates four replicas that take a checkpoint every 200 ms of traffic, which `cluster init` cannot configure.
    pub fn create_cluster_with_checkpoints() -> Self {
        let fixture = Self::create_empty();
        let options = DevelopmentOptions {
            replica_count: 4,
            client_count: 3,
            base_port: find_free_ports(4).unwrap(),
            limits: Limits {
                checkpoint_interval_us: 200_000,
                ..Limits::default()
            },
            ..Default::default()
        };
        kestrel_config::create_development_cluster(
            &fixture.get_directory(),
            &options,
            |cluster, id, path| {
                let disk = Arc::new(RealDisk::new(path));
                Ok(
                    Store::new(disk, cluster.clone(), id, StorageOptions::default())
                        .initialize()?,
                )
            },
        )
        .unwrap();
        fixture
    }

    /// Starts every replica, and waits until all are active.
    pub fn start(mut self) -> Self {
        (0..self.load_config().replica_addresses.len()).for_each(|id| self.start_replica(id));
        self.wait_for_all();
        self
    }

    pub fn start_replica(&mut self, id: usize) {
        let process = self.spawn(
            &format!("replica --id {id}"),
            &format!("replica-{id}/test.log"),
        );
        self.replicas
            .resize_with(self.replicas.len().max(id + 1), || None);
        self.replicas[id] = Some(process);
    }

    /// Sends SIGTERM, and expects a clean exit.
    pub fn stop_replica(&mut self, id: usize) {
        let mut process = self.replicas[id].take().unwrap();
        process.send_signal(libc::SIGTERM);
        assert!(
            process.0.wait().unwrap().success(),
            "{}",
            self.read_file(&format!("replica-{id}/test.log"))
        );
    }

    pub fn remove_data(&self, id: usize) {
        fs::remove_dir_all(self.get_path(&format!("replica-{id}/data"))).unwrap();
    }

    #[track_caller]
    pub fn wait_for_all(&self) {
        self.run(&format!("status --all --wait {}", TIMEOUT.as_secs()));
    }

    pub fn get_root(&self) -> &Path {
        self.root.path()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.get_root().join(name)
    }

    pub fn get_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(self.get_root())
    }

    pub fn load_config(&self) -> ClusterConfig {
        self.get_directory().load_config().unwrap()
    }

    /// Connects the client library with the key of client `id`.
    pub fn connect_client(&self, id: ClientId) -> Client {
        let key = self
            .get_directory()
            .load_client_key(&self.load_config(), id);
        self.connect_with_key(id, Arc::new(key.unwrap()))
    }

    pub fn connect_with_key(&self, id: ClientId, key: Arc<dyn Signer>) -> Client {
        let options = Options {
            request_timeout: TIMEOUT,
            ..Options::default()
        };
        Client::connect(
            Endpoints::from_config(&self.load_config()),
            id,
            key,
            options,
        )
        .unwrap()
    }

    #[track_caller]
    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn read_process_id(&self, id: u16) -> u32 {
        fs::read_to_string(self.get_directory().get_pid_path(ReplicaId(id)))
            .unwrap()
            .trim()
            .parse()
            .unwrap()
    }

    /// Returns the command with the space-separated `arguments`.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .args(arguments.split(' '))
            .current_dir(self.get_root())
            .env("KESTREL_DIR", ".")
            .stdin(Stdio::null());
        command
    }

    /// Starts a command whose output goes to the file `log_name`.
    pub fn spawn(&self, arguments: &str, log_name: &str) -> Process {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.get_path(log_name))
            .unwrap();
        Process(
            self.create_command(arguments)
                .stdout(log.try_clone().unwrap())
                .stderr(log)
                .spawn()
                .unwrap(),
        )
    }

    pub fn collect_output(&self, arguments: &str) -> Output {
        self.create_command(arguments).output().unwrap()
    }

    /// Expects success, and returns standard output followed by standard error.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        let output = self.collect_output(arguments);
        assert!(
            output.status.success(),
            "kestrel {arguments} failed:\n{}",
            join_output(&output)
        );
        join_output(&output)
    }

    /// Expects a failure without a panic, whose output contains `expected`.
    #[track_caller]
    pub fn expect_failure(&self, arguments: &str, expected: &str) {
        let output = self.collect_output(arguments);
        let text = join_output(&output);
        assert!(
            matches!(output.status.code(), Some(1..=3)),
            "kestrel {arguments}: {}\n{text}",
            output.status
        );
        assert_contains(&text, expected);
    }

    /// Returns the JSON output, whatever the exit status.
    #[track_caller]
    pub fn read_json(&self, arguments: &str) -> Value {
        let output = self.collect_output(&format!("{arguments} --json"));
        serde_json::from_slice(&output.stdout)
            .unwrap_or_else(|_| panic!("not JSON: {}", join_output(&output)))
    }

    /// Returns the given comma-separated `columns` of each row of the CSV file `name`.
    pub fn read_columns(&self, name: &str, columns: &str) -> Vec<String> {
        let mut reader = csv::Reader::from_path(self.get_path(name)).unwrap();
        let header = reader.headers().unwrap().clone();
        let find_index = |column| header.iter().position(|title| title == column).unwrap();
        let indices: Vec<usize> = columns.split(',').map(find_index).collect();
        let select = |row: csv::StringRecord| {
            indices
                .iter()
                .map(|&index| &row[index])
                .collect::<Vec<_>>()
                .join(",")
        };
        reader.records().map(|row| select(row.unwrap())).collect()
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if thread::panicking() {
            for id in 0..self.replicas.len() {
                let log = fs::read_to_string(self.get_path(&format!("replica-{id}/test.log")))
                    .unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                eprintln!(
                    "replica {id}:\n{}",
                    lines[lines.len().saturating_sub(20)..].join("\n")
                );
            }
        }
    }
}
