//! Confirms a proof of evicted keys by the final history of the verifier's own replica.

use std::sync::Arc;

use kestrel_config::ClusterDirectory;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::message::consensus::CommitProof;
use kestrel_storage::{RealDisk, StorageOptions, Store};

/// Returns whether a replica in `directory` holds the batch of the verified `proof` as final, and none holds another.
/// That rules out an abandoned history, and a correct signer vouches for the results.
pub fn is_proof_confirmed(
    cluster: &Arc<Cluster>,
    directory: &ClusterDirectory,
    proof: &CommitProof,
) -> bool {
    let point = proof.body.0.point;
    let find_point = |replica| {
        let disk = Arc::new(RealDisk::new(directory.get_data_directory(replica)));
        let store = Store::new(disk, cluster.clone(), replica, StorageOptions::default());
        store.find_final_point(point.sequence).ok().flatten()
    };
    let mut points = cluster.iter_replicas().filter_map(find_point).peekable();
    proof.has_correct_signer(cluster) && points.peek().is_some() && points.all(|own| own == point)
}
