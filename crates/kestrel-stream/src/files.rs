//! The thread that writes and reads blocks. A failure here costs the events that it affects, which the backfill then
//! fetches from other replicas, and never stops the replica.

use std::sync::mpsc::{Receiver, Sender};
use std::time::Instant;

use bytes::Bytes;

use crate::block_store::BlockStore;
use crate::inbox::Inbox;
use crate::index::{BlockId, Index};
use crate::partition::BlockNumber;

/// Jobs run in order, so a read finds every block whose write was queued before it.
pub(crate) enum FileJob {
    LoadIndex {
        partition_count: usize,
        reply: Sender<Index>,
    },
    WriteBlock(BlockId, Bytes),
    ReadBlock(BlockId),
    RemoveBlock(BlockNumber),
    /// The sender is dropped once the attempt has ended.
    WriteIndex(Vec<u8>, Sender<()>),
}

pub(crate) enum FileResult {
    /// `file_bytes` is `None` if the write has failed.
    Written {
        block: BlockId,
        file_bytes: Option<u64>,
    },
    /// `records` is `None` if the block is missing or damaged.
    Read {
        block: BlockId,
        records: Option<Bytes>,
    },
}

/// Runs `jobs` until their sender is dropped.
pub(crate) fn run_jobs(mut store: BlockStore, jobs: Receiver<FileJob>, inbox: &Inbox) {
    for job in jobs {
        match job {
            FileJob::LoadIndex {
                partition_count,
                reply,
            } => {
                reply
                    .send(Index::load(&mut store, partition_count))
                    .expect("the recorder waits for the index");
            }
            FileJob::WriteBlock(block, records) => {
                let result = store.write_block(block.number, &records);
                inbox.add_file_result(FileResult::Written {
                    block,
                    file_bytes: store.log_failure(result),
                });
            }
            FileJob::ReadBlock(block) => {
                let start_time = Instant::now();
                let result = store.read_block(block.number);
                let records = store.log_failure(result).map(Bytes::from);
                inbox.add_file_result(FileResult::Read { block, records });

                // Subscribers and peers that catch up get at most half of this thread's time.
                std::thread::sleep(start_time.elapsed());
            }
            FileJob::RemoveBlock(number) => store.remove_block(number),
            FileJob::WriteIndex(index, _completion) => {
                let result = store.write_index(index);
                store.log_failure(result);
            }
        }
    }
}
