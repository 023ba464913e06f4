//! The replica's log: groups of [`Record`]s, in segments that each begin with the whole durable state.

use kestrel_node::effect::DurableLog;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{Sequence, WritePosition};
use kestrel_protocol::record::{DurableState, Record};

use super::appender::FrameAppender;
use super::format::format_segment_path;
use super::overlap::{FrameEnd, FrameWrite, RunningWrites, SyncedFrame};
use super::records::get_retention_sequence;
use crate::disk::OpenMode;
use crate::error::Result;
use crate::store::Store;

/// The write-ahead log of a running replica. After a crash it holds a prefix of the appended records that includes
/// every synced one.
///
/// [`Self::begin_write`] lets the writes of several frames overlap. [`Self::write`], [`Self::sync`] and
/// [`Self::mark_synced`] do the I/O themselves, and panic while such a write is unfinished.
pub struct Log {
    appender: FrameAppender,
    state: DurableState,
    appended: WritePosition,
    synced: WritePosition,
    running_writes: RunningWrites,
    /// Later writes to the same segment reuse their buffers and handles.
    finished_writes: Vec<FrameWrite>,
    store: Store,
    /// The data directory holds the configurations up to this one.
    stored_configuration_number: u64,
}

/// Begins a frame unless one has begun. The first frame of a segment receives `state`.
fn begin_frame(appender: &mut FrameAppender, state: &DurableState) {
    if appender.begin_frame() {
        let record = Record::State(Box::new(state.clone()));
        codec::encode_into(&record, appender.extend_payload(Sequence(0)));
    }
}

impl Log {
    /// Continues a log whose records add up to `state`.
    pub(crate) fn new(appender: FrameAppender, state: DurableState, store: &Store) -> Result<Self> {
        Ok(Self {
            appender,
            state,
            appended: WritePosition(0),
            synced: WritePosition(0),
            running_writes: RunningWrites::default(),
            finished_writes: Vec::new(),
            store: store.clone(),
            stored_configuration_number: store.load_configurations()?,
        })
    }

    /// Makes the known configurations durable before any record that names one of their views (rule M3).
    fn write_configurations(&mut self) -> Result<()> {
        if self.store.cluster.get_configuration_number() > self.stored_configuration_number {
            self.stored_configuration_number = self
                .store
                .write_configurations(self.stored_configuration_number)?;
        }
        Ok(())
    }

    /// Returns the state after the appended records.
    pub fn get_state(&self) -> &DurableState {
        &self.state
    }

    /// Adds `record` to the next group, in memory.
    pub fn append(&mut self, record: &Record) {
        self.append_uncounted(record);
        self.appended = self.appended.next();
    }

    /// Appends a record that does not advance the write position, because the replica did not append it.
    pub(crate) fn append_uncounted(&mut self, record: &Record) {
        begin_frame(&mut self.appender, &self.state);
        let payload = self.appender.extend_payload(get_retention_sequence(record));
        codec::encode_into(record, payload);
        self.state.apply(record);
    }

    /// Makes one frame of the appended records. The caller writes and syncs it, and calls [`Self::finish_write`].
    ///
    /// # Panics
    /// If a frame of [`Self::write`] has not been synced.
    pub fn begin_write(&mut self) -> Result<FrameWrite> {
        self.write_configurations()?;
        let write = self.appender.run_unless_failed(|appender| {
            assert!(
                appender.is_synced() || !self.running_writes.is_empty(),
                "every earlier frame is synced or in flight"
            );
            let (mut frame, handle) = match self.finished_writes.pop() {
                Some(write) => (write.frame, Some((write.segment_number, write.file))),
                None => (Vec::new(), None),
            };
            begin_frame(appender, &self.state);
            let location = appender.take_frame(&mut frame);
            let segment_number = location.segment_number;
            let file = match handle {
                Some((number, file)) if number == segment_number => file,
                _ => self
                    .store
                    .open_file(&format_segment_path(segment_number), OpenMode::Write)?,
            };
            Ok(FrameWrite {
                frame,
                segment_number,
                file,
                file_position: location.file_position,
                end: FrameEnd {
                    offset: location.end_offset,
                    position: self.appended,
                },
            })
        })?;

        self.finished_writes
            .retain(|finished| finished.segment_number == write.segment_number);
        self.running_writes.push_write(write.end);
        Ok(write)
    }

    /// Takes the outcomes of the writes in any order. After a failed one, the synced position never advances.
    pub fn finish_write(&mut self, frame: SyncedFrame) -> Result<()> {
        let write = self.appender.run_unless_failed(|_| frame.0)?;
        if let Some(end) = self.running_writes.finish_write(write.end) {
            self.appender.finish_sync(Ok(end.offset))?;
            self.synced = end.position;
        }
        self.finished_writes.push(write);
        Ok(())
    }

    fn prepare_blocking_write(&mut self) -> Result<()> {
        self.appender.run_unless_failed(|_| {
            assert!(self.running_writes.is_empty(), "no write is in flight");
            Ok(())
        })?;
        self.write_configurations()
    }

    /// Writes the appended records as one frame, without a sync.
    pub fn write(&mut self) -> Result<()> {
        self.prepare_blocking_write()?;
        self.appender.write()
    }

    /// Writes and syncs all appended records, and returns their count.
    pub fn sync(&mut self) -> Result<WritePosition> {
        self.prepare_blocking_write()?;
        self.appender.sync()?;
        self.synced = self.appended;
        Ok(self.synced)
    }

    /// Syncs, then appends a frame without records, unless the log ends with one. Damage to the last record can be
    /// told from a torn write only after this. Call it when the log becomes idle, and at shutdown.
    pub fn mark_synced(&mut self) -> Result<()> {
        self.sync()?;
        self.appender
            .mark_synced(|appender| begin_frame(appender, &self.state))
    }
}

impl DurableLog for Log {
    fn get_synced_position(&self) -> WritePosition {
        self.synced
    }
}
