//! The arguments that several commands share.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use kestrel_config::{ClusterConfig, ClusterDirectory};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::ReplicaId;
use kestrel_storage::{RealDisk, StorageOptions, Store};

/// One day. It keeps deadlines from overflowing.
const SECONDS_MAX: f64 = 86_400.0;

#[derive(clap::Args)]
pub struct DirectoryArgument {
    /// The cluster directory, which holds cluster.toml
    #[arg(long = "dir", value_name = "D", env = "KESTREL_DIR")]
    root: PathBuf,
}

impl DirectoryArgument {
    pub fn get_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(&self.root)
    }

    pub fn load(&self) -> anyhow::Result<(ClusterDirectory, ClusterConfig)> {
        let directory = self.get_directory();
        let config = directory.load_config()?;
        Ok((directory, config))
    }

    /// Like [`Self::load`], for a server that must store each change of members.
    pub fn load_writable(&self) -> anyhow::Result<(ClusterDirectory, ClusterConfig)> {
        let (directory, config) = self.load()?;
        if let Some(files) = &config.configuration_files {
            files.check_write_access().context(
                "a restart would trust evicted keys; make configurations/ or $XDG_STATE_HOME writable",
            )?;
        }
        Ok((directory, config))
    }
}

/// Names the data directory of one replica on this machine.
#[derive(clap::Args)]
pub struct DataArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The id of a replica whose data is on this machine
    #[arg(long, value_name = "N", alias = "id")]
    replica: u16,
}

/// The data directory that [`DataArguments`] name. Only its configurations have been read.
pub struct LocalReplica {
    pub id: ReplicaId,
    pub directory: ClusterDirectory,
    pub config: ClusterConfig,
    pub store: Store,
}

impl DataArguments {
    pub fn load(&self) -> anyhow::Result<LocalReplica> {
        let (directory, config) = self.directory.load()?;
        let id = ReplicaId(self.replica);
        config.get_member(id)?;
        let store = create_store(config.cluster.clone(), id, directory.get_data_directory(id));
        store.load_configurations()?;
        Ok(LocalReplica {
            id,
            directory,
            config,
            store,
        })
    }
}

pub fn create_store(
    cluster: Arc<Cluster>,
    replica: ReplicaId,
    data_directory: impl Into<PathBuf>,
) -> Store {
    Store::new(
        Arc::new(RealDisk::new(data_directory)),
        cluster,
        replica,
        StorageOptions::default(),
    )
}

/// Parses a positive, possibly fractional number of seconds.
pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds = text
        .parse()
        .ok()
        .filter(|seconds| *seconds > 0.0 && *seconds <= SECONDS_MAX);
    seconds
        .map(Duration::from_secs_f64)
        .ok_or_else(|| format!("expected seconds above 0 and up to {SECONDS_MAX}"))
}

/// Parses one element of a comma-separated list, without the spaces around it.
pub fn parse_list_element<T: FromStr>(text: &str) -> Result<T, T::Err> {
    text.trim().parse()
}
