//! `replica-N/exported.toml`: the part of the log that has been exported, and so may be pruned.

use std::path::PathBuf;

use kestrel_protocol::ids::Sequence;
use serde::{Deserialize, Serialize};

use super::output_file::OutputFile;
use crate::arguments::LocalReplica;

const MARKER_VERSION: u32 = 1;

/// The batches after `after_sequence`, through `last_sequence`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ExportedRange {
    pub after_sequence: Sequence,
    pub last_sequence: Sequence,
}

#[derive(Serialize, Deserialize)]
struct Marker {
    version: u32,
    cluster_id: String,
    range: ExportedRange,
}

fn get_marker_path(replica: &LocalReplica) -> PathBuf {
    replica
        .directory
        .get_replica_directory(replica.id)
        .join("exported.toml")
}

/// Returns the exported range. A marker of another version or cluster counts as no export.
pub fn read_exported_range(replica: &LocalReplica) -> anyhow::Result<Option<ExportedRange>> {
    let path = get_marker_path(replica);
    if !path.exists() {
        return Ok(None);
    }
    let marker: Marker = kestrel_config::read_toml(&path)?;
    let is_applicable = marker.version == MARKER_VERSION
        && marker.cluster_id == replica.config.cluster.id.to_string();
    Ok(is_applicable.then_some(marker.range))
}

/// Records `range`, joined with the recorded one if no batch lies between them.
pub fn record_exported_range(
    replica: &LocalReplica,
    mut range: ExportedRange,
) -> anyhow::Result<()> {
    if let Ok(Some(previous)) = read_exported_range(replica)
        && previous.last_sequence >= range.after_sequence
        && range.last_sequence >= previous.after_sequence
    {
        range.after_sequence = range.after_sequence.min(previous.after_sequence);
        range.last_sequence = range.last_sequence.max(previous.last_sequence);
    }
    let marker = Marker {
        version: MARKER_VERSION,
        cluster_id: replica.config.cluster.id.to_string(),
        range,
    };
    let mut file = OutputFile::create(&get_marker_path(replica))?;
    file.write_bytes(toml::to_string(&marker)?.as_bytes())?;
    file.finish()
}
