//! `replica-N/exported.toml`: the part of the history that signed logs hold, and that may therefore be pruned.

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::Sequence;
use serde::{Deserialize, Serialize};

use super::ReplicaRecord;
use crate::error::Result;
use crate::output_file::OutputFile;

const MARKER_VERSION: u32 = 2;

/// The batches after `after_sequence`, through `end`.
#[derive(Clone, Copy)]
pub(super) struct ExportedRange {
    pub after_sequence: Sequence,
    pub end: HistoryPoint,
}

/// What the marker says about the history that the replica stores now.
pub(super) enum ExportState {
    Exported(ExportedRange),
    /// There is no marker of this cluster.
    NotExported,
    /// A marker of version 1, which an export of CSV files alone also wrote.
    UnknownKind,
    /// The replica does not hold the batch at which the exports end, or holds another.
    OtherHistory(Sequence),
}

#[derive(Serialize, Deserialize)]
struct Marker {
    version: u32,
    cluster_id: String,
    range: MarkerRange,
}

#[derive(Serialize, Deserialize)]
struct MarkerRange {
    after_sequence: Sequence,
    last_sequence: Sequence,
    /// The history digest at `last_sequence`. Version 1 lacks it.
    #[serde(default, with = "hex")]
    last_digest: [u8; 32],
}

impl ExportState {
    pub fn get_range(&self) -> Option<ExportedRange> {
        match self {
            Self::Exported(range) => Some(*range),
            _ => None,
        }
    }
}

impl ReplicaRecord {
    pub(super) fn read_export_state(&self) -> Result<ExportState> {
        if !self.marker_path.exists() {
            return Ok(ExportState::NotExported);
        }
        let marker: Marker = kestrel_config::read_toml(&self.marker_path)?;
        if marker.cluster_id != self.cluster.id.to_string() {
            return Ok(ExportState::NotExported);
        }
        if marker.version != MARKER_VERSION {
            return Ok(ExportState::UnknownKind);
        }
        self.locate_range(ExportedRange {
            after_sequence: marker.range.after_sequence,
            end: HistoryPoint {
                sequence: marker.range.last_sequence,
                digest: Digest(marker.range.last_digest),
            },
        })
    }

    /// Checks that `range` ends on the stored history. After a recovery, equal sequences can name other batches.
    pub(super) fn locate_range(&self, range: ExportedRange) -> Result<ExportState> {
        let is_pruned = Some(range.end.sequence) < self.store.find_base_sequence()?;
        Ok(
            if !is_pruned && self.store.find_final_point(range.end.sequence)? == Some(range.end) {
                ExportState::Exported(range)
            } else {
                ExportState::OtherHistory(range.end.sequence)
            },
        )
    }

    pub(super) fn write_marker(&self, range: ExportedRange) -> Result<()> {
        let marker = Marker {
            version: MARKER_VERSION,
            cluster_id: self.cluster.id.to_string(),
            range: MarkerRange {
                after_sequence: range.after_sequence,
                last_sequence: range.end.sequence,
                last_digest: range.end.digest.0,
            },
        };
        let text =
            toml::to_string(&marker).expect("every sequence of a history fits a TOML integer");
        let mut file = OutputFile::create(&self.marker_path)?;
        // Another user may run the prune.
        file.make_public()?;
        file.write_bytes(text.as_bytes())?;
        file.finish().map(drop)
    }
}
