//! Puts the logs of a series into the order of the history, whatever their names are.
//!
//! Nothing is verified here. A file that misstates its range fails the verification.

use std::path::PathBuf;

use kestrel_protocol::cluster::Cluster;

use super::LogInputs;
use crate::log_range::read_log_range;

/// Returns `inputs` with the logs oldest first, and with each log's own CSV files at its new index. A pipe can be read
/// only once, so with one the order is kept.
pub(super) fn sort_logs(cluster: &Cluster, inputs: &LogInputs) -> LogInputs {
    let logs = &inputs.logs;
    if logs.len() < 2 || !logs.iter().all(|path| path.is_file()) {
        return inputs.clone();
    }
    let mut indexes = Vec::from_iter(0..logs.len());
    indexes.sort_by_cached_key(|&index| {
        read_log_range(cluster, &logs[index])
            .map(|range| (range.row_start, range.end.map(|end| end.sequence)))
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
