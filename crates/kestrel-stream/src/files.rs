//! The thread that writes and reads blocks. A failure here costs the events that it affects, which subscribers then get
//! from other replicas, and never stops the replica.

use std::sync::mpsc::{Receiver, Sender};
use std::time::Instant;

use bytes::Bytes;

use crate::block_store::BlockStore;
use crate::inbox::Inbox;
use crate::partition::BlockNumber;

/// Jobs run in order, so a read finds every block whose write was queued before it.
pub(crate) enum FileJob {
    WriteBlock(BlockNumber, Bytes),
    ReadBlock(BlockNumber),
    RemoveBlock(BlockNumber),
    WriteIndex(Vec<u8>),
}

pub(crate) enum FileResult {
    Written {
        number: BlockNumber,
        file_bytes: u64,
    },
    /// `records` is `None` if the block is missing or damaged.
    Read {
        number: BlockNumber,
        records: Option<Bytes>,
    },
}

/// Runs `jobs` until their sender is dropped. It reports each attempt to write the index on `index_writes`.
pub(crate) fn run_jobs(
    mut store: BlockStore,
    jobs: Receiver<FileJob>,
    inbox: &Inbox,
    index_writes: &Sender<()>,
) {
    for job in jobs {
        match job {
            FileJob::WriteBlock(number, records) => {
                let result = store.write_block(number, &records);
                if let Some(file_bytes) = store.log_failure(result) {
                    inbox.add_file_result(FileResult::Written { number, file_bytes });
                }
            }
            FileJob::ReadBlock(number) => {
                let start_time = Instant::now();
                let result = store.read_block(number);
                inbox.add_file_result(FileResult::Read {
                    number,
                    records: store.log_failure(result).map(Bytes::from),
                });
                // Subscribers that catch up get at most half of this thread's time.
                std::thread::sleep(start_time.elapsed());
            }
            FileJob::RemoveBlock(number) => store.remove_block(number),
            FileJob::WriteIndex(index) => {
                let result = store.write_index(index);
                store.log_failure(result);
                // An error means that the recorder has been dropped.
                let _ = index_writes.send(());
            }
        }
    }
}
