//! What a replica is started with.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;

use kestrel_config::{
    Address, ClusterConfig, ClusterDirectory, ConfigurationFiles, ReplicaSettings,
};
use kestrel_node::node::Timing;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::SecretKey;
use kestrel_protocol::ids::ReplicaId;
use kestrel_storage::{Disk, RealDisk, StorageOptions};
use kestrel_stream::StreamOptions;
use kestrel_transport::RemoteAddress;

use crate::error::ServerError;
use crate::filter::{MachineFaults, MessageFilter};
use crate::joining;

/// More client threads add wake-ups to every sync without shortening it.
const CLIENT_THREAD_COUNT_MAX: usize = 4;

/// With fewer CPUs per replica, the engines' second threads would take the CPUs of other threads at the rates that need
/// them (journal/execution-pipeline.md).
const PIPELINE_CPU_COUNT_MIN: usize = 8;

fn has_cpus_for_pipeline(cpu_count: usize, addresses: &[Address], id: ReplicaId) -> bool {
    let is_local = |address: &&Address| address.has_same_host(&addresses[id.to_index()]);
    cpu_count >= PIPELINE_CPU_COUNT_MIN * addresses.iter().filter(is_local).count()
}

pub struct ServerOptions {
    pub cluster: Arc<Cluster>,
    pub id: ReplicaId,
    pub key: Arc<SecretKey>,
    /// Where each replica is dialed, indexed by replica id.
    pub replica_addresses: Vec<RemoteAddress>,
    /// Where the configurations are stored for the other programs on this machine.
    pub configuration_files: Option<ConfigurationFiles>,
    pub listen_address: SocketAddr,
    pub metrics_address: Option<SocketAddr>,
    pub disk: Arc<dyn Disk>,
    pub storage: StorageOptions,
    pub streams: StreamOptions,
    pub timing: Timing,
    pub client_thread_count: usize,
    /// See [`crate::CpuLayout::detect`].
    pub is_pinning_enabled: Option<bool>,
    /// Whether each engine executes large batches on two threads.
    pub is_pipeline_enabled: bool,
    pub filter: Option<Box<dyn MessageFilter>>,
    pub machine_faults: Arc<MachineFaults>,
}

impl ServerOptions {
    /// Reads the configuration and the key of replica `id`, and applies `settings` to the defaults.
    pub fn load(
        directory: &ClusterDirectory,
        id: ReplicaId,
        settings: &ReplicaSettings,
    ) -> Result<Self, ServerError> {
        Self::from_config(
            directory,
            joining::load_config(directory, id)?,
            id,
            settings,
        )
    }

    pub(crate) fn from_config(
        directory: &ClusterDirectory,
        config: ClusterConfig,
        id: ReplicaId,
        settings: &ReplicaSettings,
    ) -> Result<Self, ServerError> {
        let key = Arc::new(directory.load_replica_key(&config, id)?);
        let mut storage = StorageOptions::default();
        storage.free_bytes_warning = settings
            .free_bytes_warning
            .unwrap_or(storage.free_bytes_warning);
        storage.free_bytes_min = settings.free_bytes_min.unwrap_or(storage.free_bytes_min);
        let mut streams = StreamOptions::default();
        streams.disk_bytes_max = settings.stream_bytes_max.unwrap_or(streams.disk_bytes_max);
        let cpu_count = thread::available_parallelism()?.get();
        let addresses = config.list_latest_addresses();
        let default_address = addresses[id.to_index()].get_listen_address();
        Ok(Self {
            cluster: config.cluster,
            id,
            key,
            replica_addresses: config
                .replica_addresses
                .into_iter()
                .map(Into::into)
                .collect(),
            configuration_files: config.configuration_files,
            listen_address: settings.listen_address.unwrap_or(default_address),
            metrics_address: settings.metrics_address,
            disk: Arc::new(RealDisk::new(directory.get_data_directory(id))),
            storage,
            streams,
            timing: Timing::default(),
            client_thread_count: (cpu_count / 2).clamp(1, CLIENT_THREAD_COUNT_MAX),
            is_pinning_enabled: settings.pin_threads,
            is_pipeline_enabled: has_cpus_for_pipeline(cpu_count, &addresses, id),
            filter: None,
            machine_faults: Arc::default(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pipeline_needs_eight_cpus_for_each_replica_of_the_host() {
        for (hosts, expected_cpu_count) in [
            (["a", "b", "c", "c"], 8),
            (["a", "b", "A", "c"], 16),
            (["127.0.0.1", "127.0.0.2", "localhost", "::1"], 32),
        ] {
            let addresses = hosts.map(|host| Address::new(host, 7400).unwrap());
            let is_enough = |&count: &usize| has_cpus_for_pipeline(count, &addresses, ReplicaId(0));
            assert_eq!((1..).find(is_enough), Some(expected_cpu_count));
        }
    }
}
