//! Incidents, and the manual's procedures for them, which run through the `kestrel` command line.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use kestrel_config::ClusterDirectory;
use kestrel_protocol::ids::ReplicaId;
use rand::Rng;
use rand::rngs::SmallRng;

use super::cluster::LocalCluster;

/// Above every session count of a run. [`Operator::change_limits`] adds the configuration's number to it.
const SESSIONS_PER_CLIENT_MAX: u64 = 100_000_000;

pub(super) struct Operator<'a> {
    /// The `kestrel` binary.
    pub program: &'a Path,
    pub cluster: &'a mut LocalCluster,
}

/// Runs `program` with the words of `arguments` in the cluster directory `root`, and appends its output to
/// `operator.log` there.
pub(super) fn run_command(program: &Path, root: &Path, arguments: &str) -> anyhow::Result<()> {
    let output = Command::new(std::path::absolute(program)?)
        .args(arguments.split(' '))
        .env("KESTREL_DIR", ".")
        .current_dir(root)
        .output()
        .with_context(|| format!("cannot run {}", program.display()))?;
    let text = [output.stdout, output.stderr].concat();
    let text = String::from_utf8_lossy(&text);
    let mut log = File::options()
        .create(true)
        .append(true)
        .open(root.join("operator.log"))?;
    writeln!(log, "$ kestrel {arguments}\n{text}")?;
    ensure!(
        output.status.success(),
        "`kestrel {arguments}` failed: {text}"
    );
    Ok(())
}

impl Operator<'_> {
    fn run_command(&self, arguments: &str) -> anyhow::Result<()> {
        run_command(self.program, self.cluster.get_path(), arguments)
    }

    /// Evicts both keys of member `index`, and starts its new replica at the same address.
    pub fn replace_member(&mut self, index: usize) -> anyhow::Result<()> {
        let id = ReplicaId(index as u16);
        let directory = ClusterDirectory::new(self.cluster.get_path());
        let staging = ClusterDirectory::new(directory.get_root().join("new-member"));
        let address = &directory.load_config()?.replica_addresses[index];
        self.run_command(&format!(
            "keys firm --dir new-member --id {id} --address {address}"
        ))?;

        // The old replica runs, and may lie, until its eviction. It then exits by itself.
        let mut evicted = self.cluster.detach_process(index);
        let change = format!("member new-member/public/firm-{id}.toml");
        let result = self.approve_change(&change, Some(index));
        if let Some(child) = &mut evicted {
            child.kill().and_then(|()| child.wait())?;
        }
        result?;

        fs::remove_dir_all(directory.get_data_directory(id))?;
        for get_path in [
            ClusterDirectory::get_replica_key_path,
            ClusterDirectory::get_firm_key_path,
        ] {
            fs::rename(get_path(&staging, id), get_path(&directory, id))?;
        }
        fs::remove_dir_all(staging.get_root())?;
        self.cluster.start_replica(index)
    }

    pub fn change_limits(&mut self) -> anyhow::Result<()> {
        let limit = SESSIONS_PER_CLIENT_MAX + self.cluster.reload_config()?;
        self.approve_change(&format!("limits sessions_per_client_max={limit}"), None)
    }

    /// The firms approve `change` in turn, until the cluster directory holds the next configuration. A command may time
    /// out or be refused while replicas lie, so its failure only leads to a repetition.
    fn approve_change(&mut self, change: &str, excluded_firm: Option<usize>) -> anyhow::Result<()> {
        let initial_number = self.cluster.reload_config()?;
        let (program, directory) = (self.program, ClusterDirectory::new(self.cluster.get_path()));
        let mut firms = (0..self.cluster.get_replica_count())
            .filter(|firm| Some(*firm) != excluded_firm)
            .cycle();
        self.cluster
            .wait_until(&format!("`{change}` is applied"), |cluster| {
                let firm = firms.next().expect("the cycle is endless");
                for arguments in [&format!("firm approve {change} --firm {firm}"), "status"] {
                    _ = run_command(program, cluster.get_path(), arguments);
                }
                directory
                    .load_config()
                    .is_ok_and(|config| config.cluster.get_configuration_number() > initial_number)
            })?;
        self.cluster.reload_config().map(drop)
    }

    /// Follows "More than f lost disks" of the manual. All replicas must be stopped.
    pub fn recover_from_salvage(&self) -> anyhow::Result<()> {
        let salvage_directory = self.cluster.get_path().join("salvage");
        fs::create_dir(&salvage_directory)?;
        self.run_for_each_replica("data salvage --to salvage")?;
        let recover =
            || self.run_for_each_replica("data recover --salvage salvage --accept-data-loss");
        match recover() {
            Err(error) if error.to_string().contains("must endorse it") => recover()?,
            result => result?,
        }
        Ok(fs::remove_dir_all(salvage_directory)?)
    }

    fn run_for_each_replica(&self, arguments: &str) -> anyhow::Result<()> {
        let (program, root) = (self.program, self.cluster.get_path());
        std::thread::scope(|scope| {
            let tasks = (0..self.cluster.get_replica_count()).map(|index| {
                scope.spawn(move || {
                    run_command(program, root, &format!("{arguments} --replica {index}"))
                })
            });
            super::load::join_tasks(tasks.collect()).map(drop)
        })
    }
}

/// Inverts one random byte of each file under `directory`, and returns the number of files.
pub(super) fn damage_files(directory: &Path, random: &mut SmallRng) -> io::Result<usize> {
    let mut paths: Vec<PathBuf> = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(0),
        entries => entries?
            .map(|entry| Ok(entry?.path()))
            .collect::<io::Result<_>>()?,
    };
    paths.sort();

    let mut file_count = 0;
    for path in paths {
        let metadata = path.metadata()?;
        if metadata.is_dir() {
            file_count += damage_files(&path, random)?;
        } else if metadata.len() > 0 {
            let file = File::options().read(true).write(true).open(&path)?;
            let (offset, mut byte) = (random.gen_range(0..metadata.len()), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[!byte[0]], offset)?;
            file_count += 1;
        }
    }
    Ok(file_count)
}

/// Removes the files that a replica has renamed to `*.damaged-K`, in the subdirectories of `data_directory`.
pub(super) fn remove_damaged_files(data_directory: &Path) {
    let list_entries = |path: &Path| path.read_dir().into_iter().flatten().flatten();
    for entry in list_entries(data_directory).flat_map(|entry| list_entries(&entry.path())) {
        if entry.file_name().to_string_lossy().contains(".damaged-") {
            _ = fs::remove_file(entry.path());
        }
    }
}
