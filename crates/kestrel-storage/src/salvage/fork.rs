//! Finds where the replica's own files leave the recovered history, as those of a disk that missed a recovery do.

use kestrel_protocol::batch::{BatchKind, HistoryPoint, RecoveryPoint};
use kestrel_protocol::ids::{Sequence, Timestamp};
use kestrel_protocol::state_machine::{Mode, StateMachine};
use serde::{Deserialize, Serialize};

use super::format::{HistoryItem, SalvageFile, list_history_entries};
use super::lineage::Lineage;
use crate::archive::index::ArchiveIndex;
use crate::container::Stored;
use crate::error::{Result, ignore_damage};
use crate::store::Store;

/// Exists while a recovery moves the files of an abandoned history aside, which removes the evidence of the fork.
const FORK_PATH: &str = "fork";

/// The last batch that the own files certainly share with the recovered history.
#[derive(Serialize, Deserialize)]
struct Fork(Sequence);

impl Stored for Fork {
    const MAGIC: &'static [u8; 8] = b"KSTLFORK";
}

/// The recovered final history.
pub(super) struct RecoveredHistory<'a> {
    pub lineage: &'a Lineage,
    pub abandoned_points: &'a [HistoryPoint],
    pub recoveries: &'a [RecoveryPoint],
}

/// Returns whether `recoveries` include `recovery`. A state from before the first later batch lacks its time.
pub(super) fn has_recovery(recoveries: &[RecoveryPoint], recovery: &RecoveryPoint) -> bool {
    recoveries.iter().any(|other| {
        other == recovery
            || (other.sequence == recovery.sequence
                && other.resumed_at.min(recovery.resumed_at) == Timestamp(0))
    })
}

impl Store {
    /// Returns the sequence after which the files of this replica must be moved aside, if they hold another history than
    /// `recovered`. `own` is their fresh export.
    pub(super) fn find_fork<S: StateMachine>(
        &self,
        own: &SalvageFile,
        recovered: &RecoveredHistory<'_>,
    ) -> Result<Option<Sequence>> {
        match self.read_container_file(FORK_PATH) {
            Ok(Fork(sequence)) => return Ok(Some(sequence)),
            Err(error) if error.is_not_found() || error.is_damage() => {}
            Err(error) => return Err(error),
        }

        let points = self.list_final_points(own, recovered.lineage)?;
        let is_shared = |point: &HistoryPoint| recovered.lineage.compare_point(*point);
        let shared_sequence = (points.iter())
            .filter(|point| is_shared(point) == Some(true))
            .map(|point| point.sequence)
            .max()
            .unwrap_or_default();
        for recovery in recovered.recoveries {
            if recovery.sequence > shared_sequence && self.lacks_recovery::<S>(recovery)? {
                // Before its own batch, a recovery keeps up to one window each of certified and of voted batches.
                let margin = 2 * self.cluster.get_limits().speculation_window + 1;
                let certain_sequence = Sequence(recovery.sequence.0.saturating_sub(margin));
                return Ok(Some(shared_sequence.max(certain_sequence)));
            }
        }

        let has_conflict = points.iter().any(|point| {
            point.sequence > shared_sequence
                && (is_shared(point) == Some(false) || recovered.abandoned_points.contains(point))
        });
        Ok(has_conflict.then_some(shared_sequence))
    }

    /// Returns the points of the proofs and checkpoints in `own`, and those of the archive that `lineage` can compare.
    fn list_final_points(&self, own: &SalvageFile, lineage: &Lineage) -> Result<Vec<HistoryPoint>> {
        let manifests = own.summary.manifests.iter();
        let mut points = Vec::from_iter(manifests.map(|manifest| manifest.point));
        for (_, _, entry) in list_history_entries(std::slice::from_ref(own)) {
            let item: HistoryItem = own.decode_item(entry)?;
            points.extend(item.commit_proofs.iter().map(|proof| proof.body.0.point));
        }

        let mut index = ArchiveIndex::load_sealed(self)?;
        let mut read_sequence = Sequence(0);
        for sequence in lineage.iter_sequences() {
            if sequence > read_sequence
                && let Some(entry) = index.find_entry(sequence)
                && let Some(run) = ignore_damage(index.read_run(self, entry, sequence))?
            {
                read_sequence = run.get_last_sequence();
                let run_points = run.batches.iter().map(|batch| batch.get_point());
                points.extend(run_points.filter(|point| lineage.compare_point(*point).is_some()));
            }
        }
        Ok(points)
    }

    /// Returns whether the final history of this replica passes the sequence of `recovery` without it.
    fn lacks_recovery<S: StateMachine>(&self, recovery: &RecoveryPoint) -> Result<bool> {
        if let Some(run) = ignore_damage(self.find_final_run(recovery.sequence))?.flatten()
            && !matches!(run.batches[0].kind, BatchKind::Recovery(_))
        {
            return Ok(true);
        }
        for (sequence, _, path) in self.list_start_checkpoints()?.into_iter().rev() {
            if sequence >= recovery.sequence
                && let Some(checkpoint) = ignore_damage(self.read_checkpoint_file(&path, sequence))?
            {
                let engine = self.restore_engine::<S>(Some(&checkpoint), Mode::Final)?;
                let recoveries = &engine.get_configuration().recoveries;
                return Ok(!has_recovery(recoveries, recovery));
            }
        }
        Ok(false)
    }

    pub(super) fn write_fork(&self, sequence: Sequence) -> Result<()> {
        self.write_atomically(FORK_PATH, &self.encode_container(&Fork(sequence)))
    }

    /// It must precede the storing of any new batch, which a later recovery would otherwise move aside.
    pub(crate) fn remove_fork(&self) -> Result<()> {
        if self.has_marker(FORK_PATH)? {
            self.remove_marker(FORK_PATH)?;
        }
        Ok(())
    }
}
