//! Partitions: the events of one public topic, or of a share of one firm's clients, as a list of blocks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{Cursor, PageEvent};
use serde::{Deserialize, Serialize};

use crate::index::BlockId;

/// Each firm's clients are spread over this many partitions. More would isolate clients better, and cost more writes at a checkpoint.
pub(crate) const PARTITIONS_PER_FIRM: usize = 4;
pub(crate) const PUBLIC_PARTITION_COUNT: usize = 2;
pub(crate) const PUBLIC_STATE_PARTITION: usize = 1;

/// Assigns audiences to partitions. No two firms share one.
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

/// Names a block in the block store. No number is used twice.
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

/// One event of a block.
pub(crate) struct Record<'a> {
    pub audience: Audience,
    pub cursor: Cursor,
    pub encoded: &'a [u8],
    /// The part of `encoded` that is the `PageEvent`.
    pub encoded_event: &'a [u8],
}

/// Iterates over the records of a block.
pub(crate) struct RecordReader<'a>(pub &'a [u8]);

impl<'a> Iterator for RecordReader<'a> {
    type Item = Record<'a>;

    #[inline]
    fn next(&mut self) -> Option<Record<'a>> {
        let record_input = self.0;
        let audience = codec::decode_prefix(&mut self.0).ok()?;
        let event_input = self.0;
        let event: PageEvent<'_> = codec::decode_prefix(&mut self.0).ok()?;

        Some(Record {
            audience,
            cursor: event.cursor,
            encoded: &record_input[..record_input.len() - self.0.len()],
            encoded_event: &event_input[..event_input.len() - self.0.len()],
        })
    }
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
    /// The end of the latest block that was evicted. Earlier events are not fetched again.
    #[serde(skip)]
    pub evicted_end: Cursor,
}

impl Partition {
    pub fn new() -> Self {
        Self {
            blocks: VecDeque::new(),
            charged_bytes: 0,
            open_start: Cursor::GENESIS,
            open_records: Vec::new(),
            evicted_end: Cursor::GENESIS,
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

    pub fn get_first_cursor(&self) -> Cursor {
        self.blocks
            .front()
            .map_or(self.open_start, |block| block.start)
    }

    fn iter_blocks_before(&self, cursor: Cursor) -> impl Iterator<Item = &Block> {
        self.blocks
            .range(..self.blocks.partition_point(|block| block.start < cursor))
            .rev()
    }

    /// Returns the range of the last block, open or closed, that starts before `cursor`. It is empty if there is none.
    pub fn find_range_before(&self, cursor: Cursor, history_end: Cursor) -> Range<Cursor> {
        if self.open_start < cursor {
            return self.open_start..history_end;
        }
        let last_block = self.iter_blocks_before(cursor).next();
        last_block.map_or(Cursor::GENESIS..Cursor::GENESIS, |block| {
            block.start..block.end
        })
    }

    /// Returns the last range before `cursor` that is missing for another reason than eviction.
    pub fn find_gap_before(&self, cursor: Cursor) -> Option<Range<Cursor>> {
        let mut gap = Cursor::GENESIS..cursor.min(self.open_start);
        for block in self.iter_blocks_before(gap.end) {
            if block.end < gap.end {
                gap.start = block.end;
                break;
            }
            gap.end = block.start;
        }

        gap.start = gap.start.max(self.evicted_end);
        (!gap.is_empty()).then_some(gap)
    }

    pub fn insert_block(&mut self, block: Block) {
        self.charged_bytes += block.charged_bytes;
        self.blocks.insert(
            self.blocks
                .partition_point(|other| other.start < block.start),
            block,
        );
    }

    fn find_index(&self, id: BlockId) -> Option<usize> {
        let index = self
            .blocks
            .binary_search_by_key(&id.start, |block| block.start)
            .ok()?;
        (self.blocks[index].number == id.number).then_some(index)
    }

    pub fn get_block(&self, id: BlockId) -> Option<&Block> {
        self.blocks.get(self.find_index(id)?)
    }

    /// Does nothing if the partition does not hold the block.
    pub fn set_charge(&mut self, id: BlockId, charged_bytes: u64) {
        if let Some(index) = self.find_index(id) {
            self.charged_bytes -=
                std::mem::replace(&mut self.blocks[index].charged_bytes, charged_bytes);
            self.charged_bytes += charged_bytes;
        }
    }

    pub fn remove_block(&mut self, id: BlockId) -> Option<Block> {
        let block = self.blocks.remove(self.find_index(id)?)?;
        self.charged_bytes -= block.charged_bytes;
        Some(block)
    }

    pub fn remove_blocks(&mut self, numbers: &BTreeSet<BlockNumber>) {
        self.blocks.retain(|block| !numbers.contains(&block.number));
        self.charged_bytes = self.blocks.iter().map(|block| block.charged_bytes).sum();
    }
}
