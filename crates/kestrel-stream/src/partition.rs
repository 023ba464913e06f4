//! Partitions: the events of one public topic, or of a share of one firm's clients, as a list of blocks.

use std::collections::{BTreeMap, VecDeque};

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::Cursor;
use serde::{Deserialize, Serialize};

/// Each firm's clients are spread over this many partitions. More would isolate clients better, and cost more writes at a checkpoint.
const PARTITIONS_PER_FIRM: usize = 4;
const PUBLIC_PARTITION_COUNT: usize = 2;
pub(crate) const PUBLIC_STATE_PARTITION: usize = 1;

/// Assigns audiences to partitions. No two firms share one, so a firm cannot evict a rival's events by its volume.
pub(crate) struct PartitionMap {
    genesis_firms: BTreeMap<ClientId, usize>,
    firm_count: usize,
}

impl PartitionMap {
    pub fn new(cluster: &Cluster) -> Self {
        let genesis_firms = cluster
            .genesis
            .clients
            .iter()
            .map(|client| (client.id, client.firm.to_index()))
            .collect();
        Self {
            genesis_firms,
            firm_count: cluster.get_replica_count(),
        }
    }

    pub fn get_firm_count(&self) -> usize {
        self.firm_count
    }

    pub fn get_partition_count(&self) -> usize {
        PUBLIC_PARTITION_COUNT + self.firm_count * PARTITIONS_PER_FIRM
    }

    pub fn find_firm_index(&self, client: ClientId) -> usize {
        match (client.0 / ClientId::RANGE_SIZE) as usize {
            0 => self.genesis_firms.get(&client).copied().unwrap_or(0),
            range_index => (range_index - 1) % self.firm_count,
        }
    }

    pub fn find_partition_index(&self, audience: Audience) -> usize {
        match audience {
            Audience::Public => 0,
            Audience::PublicState => PUBLIC_STATE_PARTITION,
            Audience::Client(client) => {
                let first_index =
                    PUBLIC_PARTITION_COUNT + self.find_firm_index(client) * PARTITIONS_PER_FIRM;
                first_index + client.0 as usize % PARTITIONS_PER_FIRM
            }
        }
    }
}

/// Names a block. Numbers increase with time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BlockNumber(pub u64);

/// All of a partition's events from `start` to before `end`. Each is encoded as its `Audience` and a `PageEvent`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Block {
    pub number: BlockNumber,
    pub start: Cursor,
    pub end: Cursor,
    /// What the block counts against `disk_bytes_max`.
    pub charged_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Partition {
    /// In order. A range that no block and not the open block covers is a gap.
    blocks: VecDeque<Block>,
    charged_bytes: u64,
    /// The open block extends from here to the end of the history.
    pub open_start: Cursor,
    #[serde(skip)]
    pub open_records: Vec<u8>,
}

impl Partition {
    pub fn new() -> Self {
        Self {
            blocks: VecDeque::new(),
            charged_bytes: 0,
            open_start: Cursor::GENESIS,
            open_records: Vec::new(),
        }
    }

    pub fn get_blocks(&self) -> &VecDeque<Block> {
        &self.blocks
    }

    pub fn get_charged_bytes(&self) -> u64 {
        self.charged_bytes
    }

    /// Returns the first block that ends after `cursor`.
    pub fn find_block(&self, cursor: Cursor) -> Option<&Block> {
        self.blocks
            .get(self.blocks.partition_point(|block| block.end <= cursor))
    }

    pub fn push_block(&mut self, block: Block) {
        self.charged_bytes += block.charged_bytes;
        self.blocks.push_back(block);
    }

    fn find_index(&self, number: BlockNumber) -> Option<usize> {
        self.blocks
            .binary_search_by_key(&number, |block| block.number)
            .ok()
    }

    /// Does nothing if the partition does not hold the block.
    pub fn set_charge(&mut self, number: BlockNumber, charged_bytes: u64) {
        if let Some(index) = self.find_index(number) {
            self.charged_bytes -=
                std::mem::replace(&mut self.blocks[index].charged_bytes, charged_bytes);
            self.charged_bytes += charged_bytes;
        }
    }

    /// Does nothing if the partition does not hold the block.
    pub fn remove_block(&mut self, number: BlockNumber) {
        if let Some(block) = self
            .find_index(number)
            .and_then(|index| self.blocks.remove(index))
        {
            self.charged_bytes -= block.charged_bytes;
        }
    }
}
