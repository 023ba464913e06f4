//! Binds cursors to one history. A salvage can give up the end of a history, whose sequences are then used again.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::{Cursor, StreamError};
use crate::batch::RecoveryPoint;
use crate::ids::{Sequence, Timestamp};

/// Names the history between two recoveries. It is the Unix time in seconds at which that began, so it increases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryId(pub NonZeroU32);

impl HistoryId {
    /// The history before any recovery.
    pub const INITIAL: Self = Self(NonZeroU32::MIN);
}

/// The history from which a [`Cursor`] was read, if that is known. It takes no part in comparisons.
#[derive(Clone, Copy, Debug, Default)]
pub struct HistoryTag(pub Option<HistoryId>);

impl PartialEq for HistoryTag {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for HistoryTag {}

impl PartialOrd for HistoryTag {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for HistoryTag {
    fn cmp(&self, _: &Self) -> Ordering {
        Ordering::Equal
    }
}

impl Hash for HistoryTag {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// The first batch of a history that a recovery has begun. A list of all of them follows each
/// [`super::StreamResponse`], unless it is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStart {
    pub id: HistoryId,
    pub sequence: Sequence,
}

/// Returns the histories that `recoveries` have begun, or `None` while the last has no id yet.
pub fn list_history_starts(recoveries: &[RecoveryPoint]) -> Option<Vec<HistoryStart>> {
    let mut id = HistoryId::INITIAL;
    let convert_recovery = |recovery: &RecoveryPoint| {
        let seconds = u32::try_from(recovery.resumed_at.0 / 1_000_000).unwrap_or(u32::MAX);
        id.0 =
            id.0.saturating_add(seconds.saturating_sub(id.0.get()).max(1));
        (recovery.resumed_at != Timestamp(0)).then_some(HistoryStart {
            id,
            sequence: recovery.sequence,
        })
    };
    recoveries.iter().map(convert_recovery).collect()
}

impl Cursor {
    /// Returns the same point in `history`. A subscriber does not check a cursor without one.
    #[must_use]
    pub const fn with_history(self, history: Option<HistoryId>) -> Self {
        Self {
            history: HistoryTag(history),
            ..self
        }
    }

    /// Returns the history, if a recovery has begun it.
    pub(super) fn get_later_history(self) -> Option<HistoryId> {
        self.history.0.filter(|id| *id != HistoryId::INITIAL)
    }

    /// Fails unless the history with `starts` holds all that precedes this cursor in its own.
    pub(super) fn check_history(self, starts: &[HistoryStart]) -> Result<(), StreamError> {
        let Some(id) = self.history.0 else {
            return Ok(());
        };
        let Some(next) = starts.iter().find(|start| start.id > id) else {
            return Ok(());
        };
        let resume = Self::from_sequence(next.sequence).with_history(Some(next.id));
        let is_ancestor = id == HistoryId::INITIAL || starts.iter().any(|start| start.id == id);
        if is_ancestor && self <= resume {
            Ok(())
        } else {
            Err(StreamError::HistoryLost {
                cursor: self,
                resume,
            })
        }
    }
}
