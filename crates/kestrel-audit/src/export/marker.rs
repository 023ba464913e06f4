//! `replica-N/exported.toml`: the part of the history that signed logs hold, and that may therefore be pruned.

use std::fs::File;
use std::path::PathBuf;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::Sequence;
use serde::{Deserialize, Serialize};

use super::ReplicaRecord;
use crate::error::{AuditError, Result};
use crate::output_file::{OutputFile, SyncedFile};

const MARKER_VERSION: u32 = 2;
/// The version of a marker with `unrecorded_files` or `accepted_base`.
const UNFINISHED_MARKER_VERSION: u32 = 3;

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
    /// The archive begins after the end of the exports, as after the replacement of a disk.
    Gap {
        last_exported: Sequence,
        base: Sequence,
        /// Whether the operator has discarded the batches between the two, or has shown logs of them.
        is_accepted: bool,
    },
    /// The replica holds another batch than the one at which the exports end.
    OtherHistory(Sequence),
    /// The replica has not reached that batch, or has not fetched it yet.
    Ahead(Sequence),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Marker {
    version: u32,
    cluster_id: String,
    /// The archive's base after a prune by which the operator has accepted a gap after `range`.
    accepted_base: Option<Sequence>,
    range: Option<MarkerRange>,
    /// The CSV files that an export was about to publish. `range` does not include their rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unrecorded_files: Vec<UnrecordedFile>,
}

#[derive(Serialize, Deserialize)]
struct UnrecordedFile {
    path: PathBuf,
    byte_count: u64,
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
    /// Waits until no other export is between its read and its write of the marker. The result holds the lock.
    pub(super) fn lock_marker(&self) -> Result<File> {
        let directory = self
            .marker_path
            .parent()
            .expect("the marker is in a directory");
        let file = File::open(directory).and_then(|file| file.lock().map(|()| file));
        file.map_err(AuditError::wrap_io("lock", directory))
    }

    /// Returns `None` unless there is a marker of this cluster.
    fn read_marker(&self) -> Result<Option<Marker>> {
        if !self.marker_path.exists() {
            return Ok(None);
        }
        let marker: Marker = kestrel_config::read_toml(&self.marker_path)?;
        Ok((marker.cluster_id == self.cluster.id.to_string()).then_some(marker))
    }

    pub(super) fn read_export_state(&self) -> Result<ExportState> {
        let Some(Marker {
            version,
            accepted_base,
            range: Some(range),
            ..
        }) = self.read_marker()?
        else {
            return Ok(ExportState::NotExported);
        };
        if !(MARKER_VERSION..=UNFINISHED_MARKER_VERSION).contains(&version) {
            return Ok(ExportState::UnknownKind);
        }
        let range = ExportedRange {
            after_sequence: range.after_sequence,
            end: HistoryPoint {
                sequence: range.last_sequence,
                digest: Digest(range.last_digest),
            },
        };
        self.locate_range(range, accepted_base)
    }

    /// Lets the next incremental export skip a gap before the archive, if that begins after `after_sequence`.
    pub(super) fn accept_gap(&self, after_sequence: Sequence) -> Result<()> {
        let find_gap_end = || match self.read_export_state() {
            Ok(ExportState::Gap {
                last_exported,
                base,
                is_accepted: false,
            }) if after_sequence <= last_exported => Some(base),
            _ => None,
        };
        // Only a gap makes a prune wait for a running export.
        if find_gap_end().is_none() {
            return Ok(());
        }
        let _lock = self.lock_marker()?;
        match find_gap_end().zip(self.read_marker()?) {
            Some((base, marker)) => self.record_export(&Marker {
                version: UNFINISHED_MARKER_VERSION,
                accepted_base: Some(base),
                ..marker
            }),
            None => Ok(()),
        }
    }

    /// Returns the files that an interrupted export has published, and whose rows the next one would repeat.
    pub(super) fn list_unrecorded_files(&self) -> Result<Vec<PathBuf>> {
        let files = self.read_marker()?.map(|marker| marker.unrecorded_files);
        let published_files = files.into_iter().flatten().filter(|file| {
            (file.path.metadata()).is_ok_and(|metadata| metadata.len() == file.byte_count)
        });
        Ok(published_files.map(|file| file.path).collect())
    }

    /// Checks that `range` ends on the stored history. After a recovery, equal sequences can name other batches.
    pub(super) fn locate_range(
        &self,
        range: ExportedRange,
        accepted_base: Option<Sequence>,
    ) -> Result<ExportState> {
        let sequence = range.end.sequence;
        if let Some(base) = self
            .store
            .find_base_sequence()?
            .filter(|base| sequence < *base)
        {
            return Ok(ExportState::Gap {
                last_exported: sequence,
                base,
                is_accepted: accepted_base == Some(base),
            });
        }
        Ok(match self.store.find_final_point(sequence)? {
            Some(point) if point == range.end => ExportState::Exported(range),
            Some(point) if point.sequence == sequence => ExportState::OtherHistory(sequence),
            _ => ExportState::Ahead(sequence),
        })
    }

    pub(super) fn create_marker(&self, range: ExportedRange) -> Marker {
        Marker {
            version: MARKER_VERSION,
            cluster_id: self.cluster.id.to_string(),
            accepted_base: None,
            range: Some(MarkerRange {
                after_sequence: range.after_sequence,
                last_sequence: range.end.sequence,
                last_digest: range.end.digest.0,
            }),
            unrecorded_files: Vec::new(),
        }
    }

    /// Returns the marker for the time in which `csv_files` get their names. It keeps the stored range.
    pub(super) fn create_unfinished_marker(&self, csv_files: &[SyncedFile]) -> Marker {
        let previous = self.read_marker().ok().flatten();
        let previous = previous.filter(|marker| marker.version >= MARKER_VERSION);
        let targets = csv_files.iter().filter_map(SyncedFile::find_target);
        let files = targets.map(|(path, byte_count)| UnrecordedFile {
            // TOML holds only UTF-8.
            path: path.to_string_lossy().as_ref().into(),
            byte_count,
        });
        Marker {
            version: UNFINISHED_MARKER_VERSION,
            cluster_id: self.cluster.id.to_string(),
            accepted_base: previous.as_ref().and_then(|marker| marker.accepted_base),
            range: previous.and_then(|marker| marker.range),
            unrecorded_files: files.collect(),
        }
    }

    pub(super) fn write_marker(&self, marker: &Marker) -> Result<()> {
        let text =
            toml::to_string(marker).expect("every sequence of a history fits a TOML integer");
        let mut file = OutputFile::create(&self.marker_path)?;
        // Another user may run the prune.
        file.make_public()?;
        file.write_bytes(text.as_bytes())?;
        file.finish()
    }
}
