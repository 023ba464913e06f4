//! Puts the logs of a series into the order of the history, whatever their names are.
//!
//! Nothing is verified here. A file that misstates its range fails the verification.

use std::collections::BTreeMap;
use std::path::PathBuf;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::Sequence;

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

/// Returns, by index, each log of the sorted `inputs` whose own CSV files repeat rows of an earlier log, with those
/// files. With a state file, the CSV files hold only the rows that their logs add.
pub(super) fn list_overlapping_exports(
    cluster: &Cluster,
    inputs: &LogInputs,
) -> BTreeMap<usize, LogInputs> {
    let mut exports = BTreeMap::new();
    let tables = [&inputs.orders, &inputs.trades, &inputs.cancellations];
    if inputs.state.is_some() || tables.iter().all(|paths| paths.len() < 2) {
        return exports;
    }

    let mut covered_sequence = Sequence(0);
    for (index, path) in inputs.logs.iter().enumerate() {
        let Some(range) = read_log_range(cluster, path) else {
            continue;
        };
        if range.row_start < covered_sequence {
            let [orders, trades, cancellations] =
                tables.map(|paths| Vec::from_iter(paths.get(index).cloned()));
            let export = LogInputs {
                logs: vec![path.clone()],
                orders,
                trades,
                cancellations,
                filter: inputs.filter.clone(),
                thread_count: inputs.thread_count,
                ..LogInputs::default()
            };
            exports.insert(index, export);
        }
        covered_sequence = covered_sequence.max(range.end.map_or(Sequence(0), |end| end.sequence));
    }
    exports
}
