//! A development cluster: one directory that holds every key, and a book that accepts any symbol.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_book::BookConfiguration;
use kestrel_protocol::cluster::{Cluster, GenesisError, Limits, REPLICA_COUNT_MAX};
use kestrel_protocol::crypto::{PublicKey, Signer};
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::quota::Quotas;

use crate::address::Address;
use crate::cluster_file::{
    CLUSTER_FILE_VERSION, ClientEntry, ClusterConfig, ClusterFile, DEVELOPMENT_NAME, ReplicaEntry,
};
use crate::directory::ClusterDirectory;
use crate::error::{BoxedError, ConfigError};
use crate::files::{create_directories, write_public_file};
use crate::keys::generate_key_file;

/// The port of replica 0, unless the operator chooses another.
pub const DEFAULT_BASE_PORT: u16 = 7400;
/// Keeps `cluster.toml` well within the size that is read.
const CLIENT_COUNT_MAX: u32 = 100_000;

#[derive(Clone, Debug)]
pub struct DevelopmentOptions {
    pub replica_count: usize,
    /// The clients have ids from 0, and client `N` belongs to firm `N mod replica_count`.
    pub client_count: u32,
    /// Replica `N` listens on `base_port + N`.
    pub base_port: u16,
    /// Replica `N` runs on `hosts[N mod hosts.len()]`. Without hosts, all run on loopback.
    pub hosts: Vec<String>,
    /// Replica `N` serves metrics on this loopback port plus `N`.
    pub metrics_base_port: Option<u16>,
    pub relays: Vec<Address>,
    pub limits: Limits,
    pub quotas: Quotas,
    pub book: BookConfiguration,
}

impl Default for DevelopmentOptions {
    fn default() -> Self {
        Self {
            replica_count: 7,
            client_count: 16,
            base_port: DEFAULT_BASE_PORT,
            hosts: Vec::new(),
            metrics_base_port: None,
            relays: Vec::new(),
            limits: Limits::create_recommended(),
            quotas: Quotas::DEVELOPMENT,
            book: BookConfiguration::default(),
        }
    }
}

/// Writes all keys and `cluster.toml`, and calls `initialize_data` with each replica's data directory, which
/// must write the genesis record there. It overwrites nothing, and after a failure it removes what it created.
pub fn create_development_cluster(
    directory: &ClusterDirectory,
    options: &DevelopmentOptions,
    initialize_data: impl FnMut(&Arc<Cluster>, ReplicaId, &Path) -> Result<(), BoxedError>,
) -> Result<ClusterConfig, ConfigError> {
    let addresses = compute_addresses(options).map_err(ConfigError::InvalidOption)?;
    let mut subdirectories = vec![
        directory.get_clients_directory(),
        directory.get_firms_directory(),
    ];
    subdirectories.extend(
        (0..addresses.len() as u16).map(|id| directory.get_replica_directory(ReplicaId(id))),
    );
    if directory.get_cluster_path().symlink_metadata().is_ok() {
        return Err(ConfigError::AlreadyExists(directory.get_cluster_path()));
    }
    create_directories(directory.get_root())?;

    let mut created = Vec::new();
    let result = subdirectories
        .into_iter()
        .try_for_each(|path| {
            std::fs::create_dir(&path).map_err(ConfigError::wrap_io("create directory", &path))?;
            created.push(path);
            Ok(())
        })
        .and_then(|()| write_cluster(directory, options, addresses, initialize_data));
    if result.is_err() {
        // The first error is the one to report.
        created
            .iter()
            .for_each(|path| drop(std::fs::remove_dir_all(path)));
    }
    result
}

/// Validates the counts, hosts and ports, and returns each replica's address.
fn compute_addresses(options: &DevelopmentOptions) -> Result<Vec<Address>, String> {
    let &DevelopmentOptions {
        replica_count,
        client_count,
        base_port,
        ..
    } = options;
    if !(4..=REPLICA_COUNT_MAX).contains(&replica_count) || replica_count % 3 != 1 {
        return Err(format!(
            "{}; use 4, 7, 10 and so on",
            GenesisError::ReplicaCount(replica_count)
        ));
    }
    if client_count > CLIENT_COUNT_MAX {
        return Err(format!(
            "client count {client_count} exceeds {CLIENT_COUNT_MAX}"
        ));
    }
    if options.hosts.len() > replica_count {
        return Err(format!(
            "{} hosts are given for {replica_count} replicas",
            options.hosts.len()
        ));
    }
    for port in [Some(base_port), options.metrics_base_port]
        .into_iter()
        .flatten()
    {
        if port == 0 || port.checked_add(replica_count as u16 - 1).is_none() {
            return Err(format!(
                "base port {port} does not give {replica_count} ports from 1 to 65535"
            ));
        }
    }
    if options
        .metrics_base_port
        .is_some_and(|port| usize::from(port.abs_diff(base_port)) < replica_count)
    {
        return Err(format!(
            "the metrics ports overlap the {replica_count} replica ports from {base_port}"
        ));
    }
    let mut hosts = options.hosts.iter().map(String::as_str).cycle();
    (0..replica_count as u16)
        .map(|id| Address::new(hosts.next().unwrap_or("127.0.0.1"), base_port + id))
        .collect()
}

fn write_cluster(
    directory: &ClusterDirectory,
    options: &DevelopmentOptions,
    addresses: Vec<Address>,
    mut initialize_data: impl FnMut(&Arc<Cluster>, ReplicaId, &Path) -> Result<(), BoxedError>,
) -> Result<ClusterConfig, ConfigError> {
    let generate_key = |path: PathBuf| -> Result<PublicKey, _> {
        generate_key_file(&path).map(|key| key.get_public_key())
    };
    let mut file = ClusterFile {
        version: CLUSTER_FILE_VERSION,
        name: DEVELOPMENT_NAME.to_owned(),
        relays: options.relays.clone(),
        limits: options.limits,
        quotas: Some(options.quotas),
        book: options.book.clone(),
        replicas: Vec::new(),
        clients: Vec::new(),
    };
    for (id, address) in (0..).map(ReplicaId).zip(addresses) {
        let replica_key = generate_key(directory.get_replica_key_path(id))?;
        let firm_key = generate_key(directory.get_firm_key_path(id))?;
        file.replicas.push(ReplicaEntry {
            id,
            address,
            replica_key,
            firm_key,
            relays: Vec::new(),
        });
        if let Some(port) = options.metrics_base_port {
            let settings = format!("metrics_address = \"127.0.0.1:{}\"\n", port + id.0);
            write_public_file(&directory.get_settings_path(id), &settings)?;
        }
    }
    for id in (0..options.client_count).map(ClientId) {
        let firm = ReplicaId((id.0 as usize % options.replica_count) as u16);
        file.clients.push(ClientEntry {
            id,
            firm,
            key: generate_key(directory.get_client_key_path(id))?,
        });
    }
    let config = file.to_config().map_err(ConfigError::InvalidOption)?;
    for replica in config.cluster.iter_replicas() {
        let path = directory.get_data_directory(replica);
        initialize_data(&config.cluster, replica, &path)
            .map_err(|cause| ConfigError::Initialize { path, cause })?;
    }
    // Written last, so that its presence means that the directory is complete.
    file.write(&directory.get_cluster_path())?;
    Ok(config)
}
