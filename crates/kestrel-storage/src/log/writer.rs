//! The replica's log: groups of [`Record`]s, in segments that each begin with the whole durable state.

use kestrel_node::effect::DurableLog;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{Sequence, WritePosition};
use kestrel_protocol::record::{DurableState, Record};

use super::appender::FrameAppender;
use super::records::get_retention_sequence;
use crate::error::Result;
use crate::store::Store;

/// The write-ahead log of a running replica. After a crash it holds a prefix of the appended records that includes
/// every synced one.
pub struct Log {
    appender: FrameAppender,
    state: DurableState,
    appended: WritePosition,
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

    /// Writes the appended records as one frame, without a sync.
    pub fn write(&mut self) -> Result<()> {
        self.write_configurations()?;
        self.appender.write()
    }

    /// Writes and syncs all appended records, and returns their count.
    pub fn sync(&mut self) -> Result<WritePosition> {
        self.write_configurations()?;
        self.appender.sync()?;
        Ok(self.appended)
    }

    /// Syncs, then appends a frame without records, unless the log ends with one. Damage to the last record can be
    /// told from a torn write only after this. Call it when the log becomes idle, and at shutdown.
    pub fn mark_synced(&mut self) -> Result<()> {
        self.write_configurations()?;
        self.appender
            .mark_synced(|appender| begin_frame(appender, &self.state))
    }
}

impl DurableLog for Log {
    type Error = crate::StorageError;

    fn sync_records(&mut self) -> Result<WritePosition> {
        self.sync()
    }
}
