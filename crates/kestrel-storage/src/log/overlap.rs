//! Writes of several frames that are in flight together, and become durable in any order.

use std::collections::VecDeque;

use kestrel_protocol::ids::WritePosition;

use crate::directory::File;
use crate::error::Result;

/// The end of a frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct FrameEnd {
    pub offset: u64,
    /// The number of records through this frame.
    pub position: WritePosition,
}

/// One frame from [`super::writer::Log::begin_write`]. Its I/O does not borrow the log.
#[must_use = "no later frame counts as synced until this one does"]
pub struct FrameWrite {
    pub(super) frame: Vec<u8>,
    pub(super) segment_number: u64,
    /// No other write in flight uses this handle, because Linux reports a writeback error once per handle.
    pub(super) file: File,
    pub(super) file_position: u64,
    pub(super) end: FrameEnd,
}

/// The outcome of [`FrameWrite::write_frame`].
#[must_use = "the frame is not durable before sync_frame"]
pub struct WrittenFrame(Result<FrameWrite>);

/// The outcome of [`WrittenFrame::sync_frame`].
#[must_use = "pass it to finish_write, which reports a failure"]
pub struct SyncedFrame(pub(super) Result<FrameWrite>);

impl FrameWrite {
    pub fn write_frame(mut self) -> WrittenFrame {
        let result = self.file.write_at(self.file_position, &self.frame);
        WrittenFrame(result.map(|()| self))
    }
}

impl WrittenFrame {
    pub fn sync_frame(self) -> SyncedFrame {
        let sync_file = |mut write: FrameWrite| write.file.sync().map(|()| write);
        SyncedFrame(self.0.and_then(sync_file))
    }
}

struct RunningWrite {
    end: FrameEnd,
    is_durable: bool,
}

/// The frames after the log's synced prefix, in log order.
#[derive(Default)]
pub(super) struct RunningWrites(VecDeque<RunningWrite>);

impl RunningWrites {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push_write(&mut self, end: FrameEnd) {
        self.0.push_back(RunningWrite {
            end,
            is_durable: false,
        });
    }

    /// Notes that the frame with `end` is durable, and returns the new end of the synced prefix if that has grown.
    /// Recovery drops every frame after a missing one, so a frame counts only once all earlier ones are durable.
    pub fn finish_write(&mut self, end: FrameEnd) -> Option<FrameEnd> {
        for write in &mut self.0 {
            write.is_durable |= write.end == end;
        }
        let prefix = std::iter::from_fn(|| self.0.pop_front_if(|write| write.is_durable));
        prefix.last().map(|write| write.end)
    }
}
