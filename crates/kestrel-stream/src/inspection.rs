//! Reads the event files of a stopped replica.

use std::sync::Arc;

use kestrel_protocol::cluster::Cluster;

use kestrel_protocol::ids::Sequence;

use kestrel_storage::Disk;

use crate::StreamOptions;
use crate::block_store::BlockStore;
use crate::index::Index;
use crate::partition::PartitionMap;

/// Returns the last batch whose events the next start would not record again, or 0 if there is none.
pub fn read_last_sequence(disk: Arc<dyn Disk>, cluster: &Cluster) -> Sequence {
    let mut store = BlockStore::new(
        disk,
        cluster.id,
        StreamOptions::default().get_extent_bytes(),
    );
    let end = Index::load(&mut store, PartitionMap::new(cluster).get_partition_count()).end;
    if end.index > 0 {
        end.sequence
    } else {
        Sequence(end.sequence.0.saturating_sub(1))
    }
}
