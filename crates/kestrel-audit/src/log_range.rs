//! The part of the history that a signed log claims to hold. Nothing is verified here.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::checkpoint::Manifest;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::Sequence;

use crate::signed_file::{Entry, EntryReader};

/// Holds the largest commit proof and the end marker.
const TAIL_BYTES: u64 = 4096;

pub(crate) struct LogRange {
    /// The rows begin after this batch.
    pub row_start: Sequence,
    /// `None` if the end of the file is damaged.
    pub end: Option<HistoryPoint>,
}

/// Returns `None` unless `path` is a regular file with the header of `cluster`. A pipe is not read.
pub(crate) fn read_log_range(cluster: &Cluster, path: &Path) -> Option<LogRange> {
    let mut reader = path
        .is_file()
        .then(|| EntryReader::open("log", path, cluster))?
        .ok()?;
    let mut start = cluster.get_genesis_point();
    loop {
        let end = match reader.read_entry() {
            Ok(Entry::Configuration(_) | Entry::Chunk(_)) => continue,
            Ok(
                Entry::Checkpoint(Manifest { point, .. }, _)
                | Entry::Start(point)
                | Entry::Continuation(point),
            ) => {
                start = point;
                continue;
            }
            Ok(Entry::End) => Some(start),
            _ => read_last_proven_point(path),
        };
        let row_start = start.sequence;
        return Some(LogRange { row_start, end });
    }
}

/// Returns the point of the last commit proof in the log at `path`.
fn read_last_proven_point(path: &Path) -> Option<HistoryPoint> {
    let file = File::open(path).ok()?;
    let file_bytes = file.metadata().ok()?.len();
    let mut tail = vec![0; file_bytes.min(TAIL_BYTES) as usize];
    file.read_exact_at(&mut tail, file_bytes.saturating_sub(TAIL_BYTES))
        .ok()?;

    let end_marker = [&1u32.to_le_bytes()[..], &codec::encode(&Entry::End)].concat();
    let tail = tail.strip_suffix(&end_marker[..])?;
    (0..tail.len()).rev().find_map(|offset| {
        let (length, entry) = tail[offset..].split_first_chunk()?;
        let is_whole = u32::from_le_bytes(*length) as usize == entry.len();
        match is_whole.then(|| codec::decode(entry))? {
            Ok(Entry::Proof(proof)) => Some(proof.body.0.point),
            _ => None,
        }
    })
}
