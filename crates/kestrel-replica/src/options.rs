//! What a replica is started with.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;

use kestrel_config::{ClusterConfig, ClusterDirectory, ConfigurationFiles, ReplicaSettings};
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
    /// See [`ReplicaSettings::pipeline_execution`].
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
        let default_address = config.list_latest_addresses()[id.to_index()].get_listen_address();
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
            client_thread_count: (thread::available_parallelism()?.get() / 2)
                .clamp(1, CLIENT_THREAD_COUNT_MAX),
            is_pinning_enabled: settings.pin_threads,
            is_pipeline_enabled: settings.pipeline_execution.unwrap_or(false),
            filter: None,
            machine_faults: Arc::default(),
        })
    }
}
