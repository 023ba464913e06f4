//! The blocks of all partitions, as the manifest stores them, and the choice of the block to evict.

use kestrel_protocol::codec;
use kestrel_protocol::ids::Timestamp;
use kestrel_protocol::stream::Cursor;
use serde::{Deserialize, Serialize};

use crate::block_store::BlockStore;
use crate::partition::{
    Block, BlockNumber, PARTITIONS_PER_FIRM, PUBLIC_PARTITION_COUNT, Partition,
};

/// Locates a block in the index and in the block store.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlockId {
    pub partition_index: usize,
    pub start: Cursor,
    pub number: BlockNumber,
}

impl BlockId {
    pub fn new(partition_index: usize, block: &Block) -> Self {
        Self {
            partition_index,
            start: block.start,
            number: block.number,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Index {
    pub partitions: Vec<Partition>,
    /// The cursor after the last recorded segment or batch.
    pub end: Cursor,
    /// Timestamp of the last recorded batch.
    pub timestamp: Timestamp,
    next_block_number: BlockNumber,
}

impl Index {
    /// Restores the index of the manifest, without the blocks that are not stored, or starts an empty one.
    pub fn load(store: &mut BlockStore, partition_count: usize) -> Self {
        let stored = codec::decode::<Self>(store.load_manifest()).ok();
        let mut index = stored
            .filter(|index| index.partitions.len() == partition_count)
            .unwrap_or_else(|| Self {
                partitions: (0..partition_count).map(|_| Partition::new()).collect(),
                end: Cursor::GENESIS,
                timestamp: Timestamp(0),
                next_block_number: BlockNumber(0),
            });

        let blocks = index.partitions.iter().flat_map(Partition::get_blocks);
        let missing_numbers = store.reconcile_blocks(blocks.map(|block| block.number).collect());
        for partition in &mut index.partitions {
            partition.remove_blocks(&missing_numbers);
        }
        index
    }

    /// Adds a block for a range that the partition lacks.
    pub fn add_block(&mut self, partition_index: usize, start: Cursor, end: Cursor) -> BlockId {
        let block = Block {
            number: self.next_block_number,
            start,
            end,
            charged_bytes: 0,
        };
        self.next_block_number.0 += 1;
        self.partitions[partition_index].insert_block(block);
        BlockId::new(partition_index, &block)
    }

    /// Returns the oldest block of the largest partition of the largest owner, which is a firm or a public topic. An
    /// owner within an equal share of the file is never the largest of a full file, so it loses nothing to the others.
    pub fn find_block_to_evict(&self) -> Option<BlockId> {
        let public_owners = (0..PUBLIC_PARTITION_COUNT).map(|index| index..index + 1);
        let firms = (PUBLIC_PARTITION_COUNT..self.partitions.len()).step_by(PARTITIONS_PER_FIRM);
        let owners = public_owners.chain(firms.map(|index| index..index + PARTITIONS_PER_FIRM));

        let largest_owner =
            owners.max_by_key(|owner| sum_charged_bytes(&self.partitions[owner.clone()]))?;
        let partition_index =
            largest_owner.max_by_key(|index| self.partitions[*index].get_charged_bytes())?;
        let oldest = self.partitions[partition_index].get_blocks().front()?;
        Some(BlockId::new(partition_index, oldest))
    }

    pub fn get_charged_bytes(&self) -> u64 {
        sum_charged_bytes(&self.partitions)
    }
}

fn sum_charged_bytes(partitions: &[Partition]) -> u64 {
    partitions.iter().map(Partition::get_charged_bytes).sum()
}
