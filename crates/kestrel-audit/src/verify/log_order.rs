//! Puts the logs of a series into the order of the history, whatever their names are.
//!
//! Nothing is verified here. A file that misstates its range fails the verification.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::Sequence;

use super::LogInputs;
use super::log_files::LOG_KIND;
use crate::signed_file::{Entry, EntryReader};

/// Holds the largest commit proof and the end marker.
const TAIL_BYTES: u64 = 4096;

/// Returns the sequence after which the rows of the log at `path` begin.
fn read_start_sequence(cluster: &Cluster, path: &Path) -> Option<Sequence> {
    let mut reader = EntryReader::open(LOG_KIND, path, cluster).ok()?;
    let mut sequence = None;
    loop {
        match reader.read_entry() {
            Ok(Entry::Configuration(_) | Entry::Chunk(_)) => {}
            Ok(Entry::Checkpoint(manifest, _)) => sequence = Some(manifest.point.sequence),
            Ok(Entry::Continuation(point)) => return Some(point.sequence),
            _ => return sequence,
        }
    }
}

/// Returns the sequence of the last commit proof in the log at `path`.
fn read_end_sequence(path: &Path) -> Option<Sequence> {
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
            Ok(Entry::Proof(proof)) => Some(proof.body.0.point.sequence),
            _ => None,
        }
    })
}

/// Returns `inputs` with the logs oldest first, and with each log's own CSV files at its new index. A pipe can be read
/// only once, so with one the order is kept.
pub(super) fn sort_logs(cluster: &Cluster, inputs: &LogInputs) -> LogInputs {
    let logs = &inputs.logs;
    if logs.len() < 2 || !logs.iter().all(|path| path.is_file()) {
        return inputs.clone();
    }
    let mut indexes = Vec::from_iter(0..logs.len());
    indexes.sort_by_cached_key(|&index| {
        let start = read_start_sequence(cluster, &logs[index]).unwrap_or_default();
        (read_end_sequence(&logs[index]).unwrap_or(start), start)
    });

    let reorder_paths = |paths: &Vec<PathBuf>| {
        if paths.len() == indexes.len() {
            indexes.iter().map(|&index| paths[index].clone()).collect()
        } else {
            paths.clone()
        }
    };
    LogInputs {
        logs: reorder_paths(logs),
        orders: reorder_paths(&inputs.orders),
        trades: reorder_paths(&inputs.trades),
        cancellations: reorder_paths(&inputs.cancellations),
        ..inputs.clone()
    }
}
