//! Learns, before a replica starts, whether its key holds its replica id.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use kestrel_config::{ClusterConfig, ClusterDirectory, load_key_file};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{PublicKey, Signer};
use kestrel_protocol::ids::ReplicaId;
use kestrel_storage::{RealDisk, StorageOptions, Store};
use kestrel_transport::{ConfigurationSource, update_replica_addresses};

use crate::error::ServerError;

const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
const FETCH_INTERVAL: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Reads `cluster.toml`, with the configurations that are stored beside it and in the data directory of replica `id`.
pub fn load_config(
    directory: &ClusterDirectory,
    id: ReplicaId,
) -> Result<ClusterConfig, ServerError> {
    let mut config = directory.load_config()?;
    let disk = Arc::new(RealDisk::new(directory.get_data_directory(id)));
    let cluster = Arc::clone(&config.cluster);
    Store::new(disk, cluster, id, StorageOptions::default()).load_configurations()?;
    config.update_addresses();
    Ok(config)
}

/// Returns the replica id that `key` has held in any known configuration.
fn find_replica_id(cluster: &Cluster, key: &PublicKey) -> Option<ReplicaId> {
    let mut memberships = (0..).map_while(|number| cluster.get_membership(number));
    memberships.find_map(|membership| {
        let mut replicas = cluster.iter_replicas();
        replicas.find(|replica| membership.get_replica_key(*replica) == Some(key))
    })
}

/// Fetches configurations until the latest one gives `id` to the key in `directory`. It fails if the key has been
/// evicted, and returns at once if it belongs to another replica id, for which the caller has its own error.
pub fn wait_for_membership(
    directory: &ClusterDirectory,
    config: &mut ClusterConfig,
    id: ReplicaId,
) -> Result<(), ServerError> {
    config.get_member(id)?;
    let key = load_key_file(&directory.get_replica_key_path(id))?.get_public_key();
    let cluster = Arc::clone(&config.cluster);
    let addresses = config.replica_addresses.iter().cloned();
    let source = ConfigurationSource {
        cluster: Arc::clone(&cluster),
        replicas: addresses.map(Into::into).collect(),
        files: config.configuration_files.clone(),
    };
    update_replica_addresses(&cluster, &source.replicas);

    // A move that was approved while the replica was down changes the address at which it must listen.
    source.fetch_chain(&[], FETCH_TIMEOUT);

    let mut warning_time = Instant::now();
    while cluster.get_replica_key(id) != Some(key) {
        if find_replica_id(&cluster, &key).is_some_and(|replica_id| replica_id != id) {
            break;
        }
        if source.fetch_chain(&[], FETCH_TIMEOUT) {
            continue;
        }

        let configuration_number = cluster.get_configuration_number();
        if find_replica_id(&cluster, &key).is_some() {
            return Err(ServerError::Evicted(configuration_number));
        }
        if Instant::now() >= warning_time {
            warning_time += WARNING_INTERVAL;
            tracing::warn!(%id, configuration_number, "replica.key is not a member's key; waiting until a quorum of firms has run `kestrel firm approve member` for it");
        }
        thread::sleep(FETCH_INTERVAL);
    }

    config.update_addresses();
    Ok(())
}
