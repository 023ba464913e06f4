//! A sync of a [`super::RecordLog`] that runs on another thread, while the log keeps writing.

use std::ops::RangeInclusive;

use crate::directory::DataDirectory;
use crate::disk::OpenMode;
use crate::error::Result;
use crate::log::format::format_segment_path;

/// Makes the frames durable that were written before [`super::RecordLog::begin_sync`].
#[must_use = "run it, and pass the receipt to finish_sync"]
pub struct SyncTask {
    pub(super) directory: DataDirectory,
    pub(super) segment_numbers: RangeInclusive<u64>,
    pub(super) end_offset: u64,
}

/// The outcome of a [`SyncTask`].
#[must_use = "pass it to finish_sync, which reports a failure"]
pub struct SyncReceipt {
    /// The log is durable through this offset.
    pub(super) result: Result<u64>,
}

impl SyncTask {
    /// Blocks until the disk has answered.
    pub fn run(mut self) -> SyncReceipt {
        let result = self.segment_numbers.try_for_each(|number| {
            let path = format_segment_path(number);
            self.directory.open_file(&path, OpenMode::Write)?.sync()
        });
        SyncReceipt {
            result: result.map(|()| self.end_offset),
        }
    }
}
