//! The state of one session. Rows stay encoded in memory, which is several times smaller than their structs.

use std::ops::{Bound, RangeBounds};

use kestrel_client::SessionId;
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::ids::Position;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::rows::Rows;
use super::{Counters, Coverage};
use crate::compact_codec;

/// About what a logged row takes in addition to its value.
const ROW_OVERHEAD_BYTES: usize = 8;
/// The capacity that a quiet session keeps for the changes of its next round.
const KEPT_CHANGE_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Table {
    Requests,
    Orders,
    RetiredNames,
    EarlyUpdates,
    Messages,
    SentRuns,
    CopiedOrders,
    HeldExecutions,
    CopyBacklog,
    Announcements,
    SentRejects,
}

impl Table {
    const ALL: [Self; 11] = [
        Self::Requests,
        Self::Orders,
        Self::RetiredNames,
        Self::EarlyUpdates,
        Self::Messages,
        Self::SentRuns,
        Self::CopiedOrders,
        Self::HeldExecutions,
        Self::CopyBacklog,
        Self::Announcements,
        Self::SentRejects,
    ];
}

/// The value type of one table.
pub trait Row: Serialize + DeserializeOwned {
    const TABLE: Table;
}

#[derive(Serialize, Deserialize)]
enum Change<'a> {
    Put(Table, u64, #[serde(with = "serde_bytes")] &'a [u8]),
    Remove(Table, u64),
    RemoveBefore(Table, u64),
}

#[derive(Serialize, Deserialize)]
pub(super) struct SessionChanges<'a, C = Counters> {
    pub(super) id: SessionId,
    counters: C,
    #[serde(with = "serde_bytes")]
    changes: &'a [u8],
}

/// The next row that a sweep logs.
#[derive(Clone, Copy, Default)]
pub struct SweepPosition {
    pub(super) session: SessionId,
    pub(super) table_index: usize,
    pub(super) key: u64,
}

pub struct SessionStore {
    pub(crate) id: SessionId,
    pub(crate) counters: Counters,
    /// The logons that this process has accepted.
    pub(crate) logon_count: u64,
    pub(crate) is_logged_on: bool,
    /// This process has skipped MsgSeqNums for a Logout, because it could not read the session's note.
    pub(crate) has_unverified_numbers: bool,
    /// The output that the session's note in the cluster covers.
    pub(crate) coverage: Coverage,
    tables: [Rows; Table::ALL.len()],
    /// The encoded changes that no record holds yet.
    changes: Vec<u8>,
    /// `None` if the next record must hold the counters even if they have not changed.
    recorded_counters: Option<Counters>,
    encoding_buffer: Vec<u8>,
}

fn decode_row<R: Row>(bytes: &[u8]) -> R {
    codec::decode(bytes).expect("the store encoded the row, and the log has checksums")
}

impl SessionStore {
    pub(super) fn new(id: SessionId) -> Self {
        Self {
            id,
            counters: Counters::default(),
            logon_count: 0,
            is_logged_on: false,
            has_unverified_numbers: false,
            coverage: Coverage::default(),
            tables: Default::default(),

            changes: Vec::new(),
            recorded_counters: None,
            encoding_buffer: Vec::new(),
        }
    }

    pub(crate) fn find_row<R: Row>(&self, key: u64) -> Option<R> {
        self.tables[R::TABLE as usize]
            .find_value(key)
            .map(decode_row)
    }

    pub(crate) fn iter_rows<R: Row>(
        &self,
        keys: impl RangeBounds<u64>,
    ) -> impl Iterator<Item = (u64, R)> {
        self.iter_encoded_rows(R::TABLE, keys)
            .map(|(key, bytes)| (key, decode_row(bytes)))
    }

    pub(crate) fn iter_encoded_rows(
        &self,
        table: Table,
        keys: impl RangeBounds<u64>,
    ) -> impl Iterator<Item = (u64, &[u8])> {
        let first_key = match keys.start_bound() {
            Bound::Included(&key) => key,
            Bound::Excluded(&key) => key.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let rows = self.tables[table as usize].iter_rows(first_key);
        rows.take_while(move |(key, _)| keys.contains(key))
    }

    pub(crate) fn count_rows(&self, table: Table) -> usize {
        self.tables[table as usize].get_row_count()
    }

    pub(crate) fn find_first_key(&self, table: Table) -> Option<u64> {
        self.tables[table as usize].find_first_key()
    }

    /// Returns the highest key that is at most `key_max`.
    pub(crate) fn find_last_key(&self, table: Table, key_max: u64) -> Option<u64> {
        self.tables[table as usize].find_last_key(key_max)
    }

    pub(crate) fn put_row<R: Row>(&mut self, key: u64, row: &R) {
        let mut buffer = std::mem::take(&mut self.encoding_buffer);
        buffer.clear();
        compact_codec::encode_into(row, &mut buffer);
        self.add_change(&Change::Put(R::TABLE, key, &buffer));
        self.encoding_buffer = buffer;
    }

    pub(crate) fn remove_row(&mut self, table: Table, key: u64) {
        self.add_change(&Change::Remove(table, key));
    }

    pub(crate) fn remove_rows_before(&mut self, table: Table, end_key: u64) {
        if self.find_first_key(table).is_some_and(|key| key < end_key) {
            self.add_change(&Change::RemoveBefore(table, end_key));
        }
    }

    /// Removes everything but the decisions, which the session's note has too.
    pub(crate) fn clear_session(&mut self) {
        for table in Table::ALL {
            self.remove_rows_before(table, u64::MAX);
        }
        self.counters = Counters {
            decisions: self.counters.decisions,
            ..Counters::default()
        };
    }

    fn add_change(&mut self, change: &Change<'_>) {
        compact_codec::encode_into(change, &mut self.changes);
        self.apply_change(change);
    }

    fn apply_change(&mut self, change: &Change<'_>) {
        match *change {
            Change::Put(table, key, bytes) => self.tables[table as usize].put_row(key, bytes),
            Change::Remove(table, key) => self.tables[table as usize].remove_row(key),
            Change::RemoveBefore(table, end_key) => {
                self.tables[table as usize].remove_rows_before(end_key)
            }
        }
    }

    pub(super) fn has_changes(&self) -> bool {
        !self.changes.is_empty() || self.recorded_counters != Some(self.counters)
    }

    pub(super) fn describe_changes(&self) -> SessionChanges<'_> {
        SessionChanges {
            id: self.id,
            counters: self.counters,
            changes: &self.changes,
        }
    }

    pub(super) fn clear_changes(&mut self) {
        self.changes
            .shrink_to(KEPT_CHANGE_BYTES.max(4 * self.changes.len()));
        self.changes.clear();
        self.recorded_counters = Some(self.counters);
    }

    pub(super) fn apply_changes(
        &mut self,
        record: SessionChanges<'_, impl Into<Counters>>,
        version: u8,
    ) -> Result<(), DecodeError> {
        self.counters = record.counters.into();
        self.recorded_counters = Some(self.counters);
        let mut changes = record.changes;
        while !changes.is_empty() {
            match codec::decode_prefix(&mut changes)? {
                Change::Put(Table::RetiredNames, key, row) if version < 5 => {
                    let row = [row, &codec::encode(&Position(0))].concat();
                    self.apply_change(&Change::Put(Table::RetiredNames, key, &row));
                }
                change => self.apply_change(&change),
            }
        }
        Ok(())
    }

    pub(super) fn get_row_bytes(&self) -> usize {
        let count_bytes =
            |rows: &Rows| rows.get_byte_count() + rows.get_row_count() * ROW_OVERHEAD_BYTES;
        self.tables.iter().map(count_bytes).sum()
    }

    /// Logs rows from `position` on, and advances it. Returns whether it has reached the end of the last table.
    pub(super) fn sweep_rows(
        &mut self,
        position: &mut SweepPosition,
        byte_budget: &mut usize,
    ) -> bool {
        self.recorded_counters = None;
        while let Some(&table) = Table::ALL.get(position.table_index) {
            for (key, bytes) in self.tables[table as usize].iter_rows(position.key) {
                if *byte_budget == 0 {
                    position.key = key;
                    return false;
                }
                compact_codec::encode_into(&Change::Put(table, key, bytes), &mut self.changes);
                *byte_budget = byte_budget.saturating_sub(bytes.len() + ROW_OVERHEAD_BYTES);
            }
            position.table_index += 1;
            position.key = 0;
        }
        true
    }
}
