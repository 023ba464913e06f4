//! The retained events of all partitions, in memory and on disk.
//!
//! Closed blocks are written at once, except those of `Audience::PublicState`. That topic has about one event per
//! request, so its blocks wait in memory for the next checkpoint and are written only if they all still fit there.

use std::collections::VecDeque;
use std::sync::mpsc::SyncSender;

use bytes::Bytes;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{Sequence, Timestamp};
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{Cursor, PageEvent};
use serde::{Deserialize, Serialize};

use crate::StreamOptions;
use crate::block_store::BlockStore;
use crate::files::{FileJob, FileResult};
use crate::partition::{Block, BlockNumber, PUBLIC_STATE_PARTITION, Partition, PartitionMap};
use crate::recorder::Entry;

/// Recently closed or read blocks that stay in memory.
const CACHED_BLOCK_COUNT: usize = 32;
/// Blocks of `Audience::PublicState` that may wait for a checkpoint.
const UNWRITTEN_BLOCK_COUNT: usize = 48;
/// Blocks that wait to be read. Subscriptions beyond it ask again.
const REQUESTED_BLOCK_COUNT_MAX: usize = 256;
/// One part in this many of `disk_bytes_max` is left for the extents that wait to be used again.
const RESERVE_DIVISOR: u64 = 8;

/// What the manifest stores.
#[derive(Serialize, Deserialize)]
struct Index {
    partitions: Vec<Partition>,
    /// The cursor after the last recorded event or batch.
    end: Cursor,
    /// Timestamp of the last recorded batch.
    timestamp: Timestamp,
    next_block_number: BlockNumber,
}

/// What a partition holds at one cursor.
pub(crate) enum Lookup<'a> {
    /// The records of the block that covers the cursor.
    Records {
        start: Cursor,
        end: Cursor,
        records: &'a [u8],
    },
    /// The block is being read from disk.
    Pending,
    /// The events from the cursor to before `end` are not retained.
    Gap { end: Cursor },
}

pub(crate) struct History {
    index: Index,
    pub partition_map: PartitionMap,
    options: StreamOptions,
    /// Sending blocks when the file thread is behind.
    jobs: SyncSender<FileJob>,
    cached_blocks: VecDeque<(BlockNumber, Bytes)>,
    unwritten_blocks: VecDeque<(BlockNumber, Bytes)>,
    /// An unwritten block has been dropped since the last checkpoint.
    has_overflowed: bool,
    /// Only the first has been sent to the file thread, so that reads cannot crowd out writes.
    requested_blocks: VecDeque<BlockNumber>,
    /// The current batch was recorded before a restart.
    is_replaying: bool,
}

impl History {
    /// Restores the history of the manifest, or starts an empty one.
    pub fn open(
        store: &mut BlockStore,
        partition_map: PartitionMap,
        options: StreamOptions,
        jobs: SyncSender<FileJob>,
    ) -> Self {
        let partition_count = partition_map.get_partition_count();
        let stored = codec::decode::<Index>(store.load_manifest()).ok();
        let mut index = stored
            .filter(|index| index.partitions.len() == partition_count)
            .unwrap_or_else(|| Index {
                partitions: (0..partition_count).map(|_| Partition::new()).collect(),
                end: Cursor::GENESIS,
                timestamp: Timestamp(0),
                next_block_number: BlockNumber(0),
            });
        let blocks = index
            .partitions
            .iter()
            .flat_map(Partition::get_blocks)
            .map(|block| block.number)
            .collect();
        for number in store.reconcile_blocks(blocks) {
            index
                .partitions
                .iter_mut()
                .for_each(|partition| partition.remove_block(number));
        }
        Self {
            index,
            partition_map,
            options,
            jobs,
            cached_blocks: VecDeque::new(),
            unwritten_blocks: VecDeque::new(),
            has_overflowed: false,
            requested_blocks: VecDeque::new(),
            is_replaying: false,
        }
    }

    pub fn get_end(&self) -> Cursor {
        self.index.end
    }

    pub fn get_timestamp(&self) -> Timestamp {
        self.index.timestamp
    }

    pub fn get_first_cursor(&self, partition_index: usize) -> Cursor {
        let partition = &self.index.partitions[partition_index];
        partition
            .get_blocks()
            .front()
            .map_or(partition.open_start, |block| block.start)
    }

    /// Records a concatenation of encoded [`Entry`] values.
    pub fn record_entries(&mut self, mut entries: &[u8]) {
        while !entries.is_empty() {
            match codec::decode_prefix(&mut entries).expect("the recorder encoded the entry") {
                Entry::BatchBegin(sequence) => self.begin_batch(sequence),
                Entry::Event(audience, payload) => self.record_event(audience, payload),
                Entry::BatchEnd {
                    timestamp,
                    is_checkpoint,
                } => {
                    if !self.is_replaying {
                        self.index.end = Cursor::from_sequence(self.index.end.sequence.next());
                        self.index.timestamp = timestamp;
                    }
                    if is_checkpoint {
                        self.write_checkpoint();
                    }
                }
            }
        }
    }

    fn begin_batch(&mut self, sequence: Sequence) {
        let start = Cursor::from_sequence(sequence);
        self.is_replaying = start < self.index.end;
        if start <= self.index.end {
            return;
        }
        tracing::info!(start = %self.index.end, end = %start, "the event history has a gap");
        for partition_index in 0..self.index.partitions.len() {
            if self.index.partitions[partition_index].open_start < self.index.end {
                self.close_block(partition_index);
            }
            self.index.partitions[partition_index].open_start = start;
        }
        self.index.end = start;
    }

    #[inline]
    fn record_event(&mut self, audience: Audience, payload: &[u8]) {
        if self.is_replaying {
            return;
        }
        let partition_index = self.partition_map.find_partition_index(audience);
        let records = &mut self.index.partitions[partition_index].open_records;
        codec::encode_into(
            &(
                audience,
                PageEvent {
                    cursor: self.index.end,
                    payload,
                },
            ),
            records,
        );
        self.index.end = self.index.end.next();
        if records.len() >= self.options.block_bytes {
            self.close_block(partition_index);
        }
    }

    fn close_block(&mut self, partition_index: usize) {
        let (number, end) = (self.index.next_block_number, self.index.end);
        self.index.next_block_number.0 += 1;
        let partition = &mut self.index.partitions[partition_index];
        let records = Bytes::copy_from_slice(&partition.open_records);
        partition.open_records.clear();
        let start = std::mem::replace(&mut partition.open_start, end);
        partition.push_block(Block {
            number,
            start,
            end,
            charged_bytes: 0,
        });
        if partition_index != PUBLIC_STATE_PARTITION {
            return self.write_block(number, records);
        }
        self.unwritten_blocks.push_back((number, records));
        if self.unwritten_blocks.len() > UNWRITTEN_BLOCK_COUNT {
            self.has_overflowed = true;
            let (dropped, _) = self.unwritten_blocks[0];
            let blocks = self.index.partitions[partition_index].get_blocks();
            let numbers: Vec<_> = blocks
                .iter()
                .map(|block| block.number)
                .take_while(|it| *it <= dropped)
                .collect();
            numbers
                .into_iter()
                .for_each(|number| self.remove_block(number));
        }
    }

    /// Makes room and queues the write. Until it has finished, the block is charged its uncompressed size.
    fn write_block(&mut self, number: BlockNumber, records: Bytes) {
        self.set_charge(number, records.len() as u64);
        let charged_bytes_max =
            self.options.disk_bytes_max - self.options.disk_bytes_max / RESERVE_DIVISOR;
        while self
            .index
            .partitions
            .iter()
            .map(Partition::get_charged_bytes)
            .sum::<u64>()
            > charged_bytes_max
        {
            let largest = self
                .index
                .partitions
                .iter()
                .max_by_key(|partition| partition.get_charged_bytes());
            let oldest = largest.expect("there are partitions").get_blocks()[0].number;
            self.remove_block(oldest);
            if oldest == number {
                return;
            }
        }
        self.send_job(FileJob::WriteBlock(number, records.clone()));
        self.cache_block(number, records);
    }

    fn set_charge(&mut self, number: BlockNumber, file_bytes: u64) {
        let charged_bytes = file_bytes.next_multiple_of(self.options.get_extent_bytes() as u64);
        self.index
            .partitions
            .iter_mut()
            .for_each(|partition| partition.set_charge(number, charged_bytes));
    }

    fn remove_block(&mut self, number: BlockNumber) {
        self.index
            .partitions
            .iter_mut()
            .for_each(|partition| partition.remove_block(number));
        if self
            .unwritten_blocks
            .pop_front_if(|(unwritten, _)| *unwritten == number)
            .is_none()
        {
            self.send_job(FileJob::RemoveBlock(number));
        }
    }

    /// Queues the writes of all events in memory, and then that of the manifest. The manifest may name unwritten
    /// blocks: a start drops those that are not stored.
    fn write_checkpoint(&mut self) {
        for partition_index in 0..self.index.partitions.len() {
            if !self.index.partitions[partition_index]
                .open_records
                .is_empty()
            {
                self.close_block(partition_index);
            }
        }
        if !std::mem::take(&mut self.has_overflowed) {
            while let Some((number, records)) = self.unwritten_blocks.pop_front() {
                self.write_block(number, records);
            }
        }
        self.send_job(FileJob::WriteIndex(codec::encode(&self.index)));
    }

    fn cache_block(&mut self, number: BlockNumber, records: Bytes) {
        if self.cached_blocks.len() == CACHED_BLOCK_COUNT {
            self.cached_blocks.pop_front();
        }
        self.cached_blocks.push_back((number, records));
    }

    fn send_job(&self, job: FileJob) {
        self.jobs
            .send(job)
            .expect("the file thread runs until the history is dropped");
    }

    pub fn handle_file_result(&mut self, result: FileResult) {
        match result {
            FileResult::Written { number, file_bytes } => self.set_charge(number, file_bytes),
            FileResult::Read { number, records } => {
                match records {
                    Some(records) => self.cache_block(number, records),
                    None => self.remove_block(number),
                }
                self.requested_blocks.pop_front();
                if let Some(next) = self.requested_blocks.front() {
                    self.send_job(FileJob::ReadBlock(*next));
                }
            }
        }
    }

    /// Finds the events at `cursor`, and starts to read them if they are only on disk.
    pub fn look_up_records(&mut self, partition_index: usize, cursor: Cursor) -> Lookup<'_> {
        let partition = &self.index.partitions[partition_index];
        if cursor >= partition.open_start {
            let (start, end) = (partition.open_start, self.index.end);
            return Lookup::Records {
                start,
                end,
                records: &partition.open_records,
            };
        }
        let Some(block) = partition.find_block(cursor) else {
            return Lookup::Gap {
                end: partition.open_start,
            };
        };
        if cursor < block.start {
            return Lookup::Gap { end: block.start };
        }
        let mut blocks_in_memory = self.cached_blocks.iter().chain(&self.unwritten_blocks);
        if let Some((_, records)) = blocks_in_memory.find(|(number, _)| *number == block.number) {
            return Lookup::Records {
                start: block.start,
                end: block.end,
                records,
            };
        }
        if !self.requested_blocks.contains(&block.number)
            && self.requested_blocks.len() < REQUESTED_BLOCK_COUNT_MAX
        {
            self.requested_blocks.push_back(block.number);
            if self.requested_blocks.len() == 1 {
                self.send_job(FileJob::ReadBlock(block.number));
            }
        }
        Lookup::Pending
    }
}
