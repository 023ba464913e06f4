//! The thread that writes and reads blocks. A failure here never stops the replica. The backfill then repeats the writes,
//! verifies the stored blocks, and fetches the damaged ones from other replicas.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SendError, Sender};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::block_store::BlockStore;
use crate::index::BlockId;
use crate::partition::BlockNumber;
use crate::state::Shared;

/// Jobs run in order, so a read finds every block whose write was queued before it.
pub(crate) enum FileJob {
    WriteBlock(BlockId, Bytes),
    ReadBlock(BlockId),
    VerifyBlock(BlockNumber, Sender<io::Result<()>>),
    RemoveBlock(BlockNumber),
    /// The sender gets a message if the index is durable, and is dropped once the attempt has ended.
    WriteIndex(Vec<u8>, Sender<()>),
}

pub(crate) type SendJob = Box<dyn Fn(FileJob) -> Result<(), SendError<FileJob>> + Send>;

pub(crate) enum FileResult {
    /// `file_bytes` is `None` if the write has failed.
    Written {
        block: BlockId,
        file_bytes: Option<u64>,
    },
    Read {
        block: BlockId,
        records: io::Result<Bytes>,
    },
    IndexWriteFailed,
}

pub(crate) struct FileWorker {
    /// The recorder locks it once, to load the index before the first job.
    pub store: Arc<Mutex<BlockStore>>,
    pub jobs: Receiver<FileJob>,
    pub shared: Arc<Shared>,
}

impl FileWorker {
    /// Runs `jobs` until their sender is dropped.
    pub fn run_loop(self) {
        for job in &self.jobs {
            let start_time = Instant::now();
            let is_read = matches!(job, FileJob::ReadBlock(_) | FileJob::VerifyBlock(..));
            self.run_job(job);

            // Reads get at most half of this thread's time.
            if is_read {
                std::thread::sleep(start_time.elapsed());
            }
        }
    }

    pub fn run_job(&self, job: FileJob) {
        let (mut store, inbox) = (self.store.lock(), &self.shared.inbox);
        match job {
            FileJob::WriteBlock(block, records) => {
                let result = store.write_block(block.number, &records);
                inbox.add_file_result(FileResult::Written {
                    block,
                    file_bytes: store.log_failure(result),
                });
            }
            FileJob::ReadBlock(block) => {
                let records = store.read_block(block.number).map(Bytes::from);
                store.log_failure(records.as_ref());
                inbox.add_file_result(FileResult::Read { block, records });
            }
            FileJob::VerifyBlock(number, completion) => {
                _ = completion.send(store.verify_block(number))
            }
            FileJob::RemoveBlock(number) => store.remove_block(number),
            FileJob::WriteIndex(index, completion) => {
                let result = store.write_index(index);
                match store.log_failure(result) {
                    Some(()) => _ = completion.send(()),
                    None => inbox.add_file_result(FileResult::IndexWriteFailed),
                }
            }
        }
    }
}
