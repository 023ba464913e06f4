//! The gateway's state: a header, and for each session its counters and some ordered tables.
//!
//! A change is logged as its new value, so replaying a change twice is harmless. That lets the journal replace a
//! snapshot by a sweep, which logs every row again while the gateway keeps running.

mod counters;
pub mod queue;
mod rows;
mod session;

use std::collections::{BTreeMap, BTreeSet};

use kestrel_client::{ClientId, Cursor, SessionId};
use kestrel_protocol::codec::{self, DecodeError};
use serde::{Deserialize, Serialize};

use self::counters::{Counters, CountersV3, CountersV4};
pub use self::counters::{Coverage, Decisions, RunningMassCancel, UseTime};
use self::session::SessionChanges;
pub use self::session::{Row, SessionStore, SweepPosition, Table};

/// Begins every record. Versions 1 and 2 had their own files. Versions 3 and 4 have other counters, and no position in a
/// retired name.
const FORMAT_VERSION: u8 = 5;

/// Identifies one history of a state directory, and how far it has advanced. The lease's note has the latest durable
/// value, so a copy or an old backup of the directory can be recognized.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Random, and changed after each acquisition of the lease. It is 0 before the first.
    pub holder: u64,
    /// Increases with each renewal of the lease.
    pub revision: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The client whose orders the state describes.
    pub client: Option<ClientId>,
    pub lineage: Lineage,
    /// The holder that the lease names until a renewal has published `lineage`.
    pub previous_holder: u64,
    /// The state comes from another key, and has not read the notes of `client` yet.
    pub is_moved: bool,
    /// The client's events before it have been applied.
    pub cursor: Option<Cursor>,
    /// The latest event that has been applied.
    pub anchor: Option<Anchor>,
    /// The term of the latest lease that the state has held.
    pub term: u64,
}

/// Identifies an event. While the cluster's history has it, the history has all earlier events too.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub cursor: Cursor,
    pub hash: u64,
}

/// The changes of one round of the gateway. They become durable together or not at all.
#[derive(Serialize, Deserialize)]
struct Record<'a, C> {
    is_cleared: bool,
    header: Header,
    #[serde(borrow)]
    sessions: Vec<SessionChanges<'a, C>>,
}

#[derive(Default)]
pub struct Store {
    pub(crate) header: Header,
    recorded_header: Header,
    sessions: BTreeMap<SessionId, SessionStore>,
    changed_sessions: BTreeSet<SessionId>,
    is_cleared: bool,
}

impl Store {
    pub(crate) fn find_session(&self, id: SessionId) -> Option<&SessionStore> {
        self.sessions.get(&id)
    }

    /// Returns the session, which it creates if necessary, and includes it in the next record.
    pub(crate) fn change_session(&mut self, id: SessionId) -> &mut SessionStore {
        self.changed_sessions.insert(id);
        self.sessions
            .entry(id)
            .or_insert_with(|| SessionStore::new(id))
    }

    pub(crate) fn iter_sessions(&self) -> impl Iterator<Item = &SessionStore> {
        self.sessions.values()
    }

    pub(crate) fn list_sessions(&self) -> Vec<SessionId> {
        self.sessions.keys().copied().collect()
    }

    pub(crate) fn list_changed_sessions(&self) -> Vec<SessionId> {
        self.changed_sessions.iter().copied().collect()
    }

    /// Discards everything, as if the directory had been lost.
    pub(crate) fn clear_state(&mut self) {
        *self = Self {
            is_cleared: true,
            ..Self::default()
        };
    }

    /// Returns the changes since the previous call, if there are any.
    pub(crate) fn take_record(&mut self) -> Option<Vec<u8>> {
        let mut changed_sessions = std::mem::take(&mut self.changed_sessions);
        changed_sessions.retain(|id| self.sessions[id].has_changes());
        if changed_sessions.is_empty() && !self.is_cleared && self.header == self.recorded_header {
            return None;
        }

        let record = Record {
            is_cleared: std::mem::take(&mut self.is_cleared),
            header: self.header,
            sessions: changed_sessions
                .iter()
                .map(|id| self.sessions[id].describe_changes())
                .collect(),
        };
        let bytes = codec::encode(&(FORMAT_VERSION, record));

        self.recorded_header = self.header;
        for id in changed_sessions {
            self.sessions
                .entry(id)
                .and_modify(SessionStore::clear_changes);
        }
        Some(bytes)
    }

    pub(crate) fn apply_record(&mut self, mut bytes: &[u8]) -> Result<(), DecodeError> {
        let version = codec::decode_prefix::<u8>(&mut bytes)?;
        match version {
            FORMAT_VERSION => self.apply_changes::<Counters>(codec::decode(bytes)?, version),
            4 => self.apply_changes::<CountersV4>(codec::decode(bytes)?, version),
            3 => self.apply_changes::<CountersV3>(codec::decode(bytes)?, version),
            _ => Err(DecodeError::Invalid(
                "unsupported version of the gateway's state",
            )),
        }
    }

    fn apply_changes<C: Into<Counters>>(
        &mut self,
        record: Record<'_, C>,
        version: u8,
    ) -> Result<(), DecodeError> {
        if record.is_cleared {
            self.sessions.clear();
        }
        self.header = record.header;
        self.recorded_header = record.header;
        for changes in record.sessions {
            self.sessions
                .entry(changes.id)
                .or_insert_with(|| SessionStore::new(changes.id))
                .apply_changes(changes, version)?;
        }
        Ok(())
    }

    /// Logs rows from `position` on, until `byte_budget` is used up. Returns the next position, or `None` at the end.
    pub(crate) fn sweep_rows(
        &mut self,
        mut position: SweepPosition,
        byte_budget: &mut usize,
    ) -> Option<SweepPosition> {
        for (&id, session) in self.sessions.range_mut(position.session..) {
            if id != position.session {
                position = SweepPosition {
                    session: id,
                    ..SweepPosition::default()
                };
            }

            self.changed_sessions.insert(id);
            if !session.sweep_rows(&mut position, byte_budget) {
                return Some(position);
            }
        }
        None
    }

    /// Returns about how many bytes a sweep logs.
    pub(crate) fn count_row_bytes(&self) -> usize {
        let sessions = self.sessions.values();
        sessions.map(SessionStore::get_row_bytes).sum()
    }
}
