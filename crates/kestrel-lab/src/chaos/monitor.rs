//! The background work of a chaos run: pruning the verified history, and printing memory and disk use.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Context;
use kestrel_config::ClusterDirectory;

use super::load::join_tasks;
use crate::verify::{Verifier, open_store};

/// Returns whether `interval` passed before the sender of `stop` was dropped.
fn wait_for_tick(stop: &Receiver<()>, interval: Duration) -> bool {
    stop.recv_timeout(interval) == Err(RecvTimeoutError::Timeout)
}

/// Replays the final order and prunes each archive through it, every `interval`. Returns the number of prunes.
///
/// `disk_lock` keeps a prune from running while a data directory is copied or removed.
pub(super) fn prune_archives(
    verifier: &mut Verifier,
    directory: &ClusterDirectory,
    disk_lock: &Mutex<()>,
    interval: Duration,
    stop: &Receiver<()>,
) -> anyhow::Result<usize> {
    let (cluster, mut prune_count) = (directory.load_config()?.cluster, 0);
    // A prune frees its files slowly. In sequence, the last replicas would already have a newer stable checkpoint.
    let mut prune_replicas = |sequence| {
        let _guard = disk_lock.lock().expect("no thread panics");
        let prune_replica = |replica| {
            let report = open_store(directory, &cluster, replica).prune(sequence);
            report.with_context(|| format!("cannot prune running replica {replica}"))
        };
        let replicas = cluster
            .iter_replicas()
            .filter(|replica| directory.get_data_directory(*replica).exists());
        let reports = thread::scope(|scope| {
            join_tasks(
                replicas
                    .map(|replica| scope.spawn(move || prune_replica(replica)))
                    .collect(),
            )
        })?;
        prune_count += reports.iter().flatten().count();
        Ok(())
    };
    let mut start = Instant::now();
    while wait_for_tick(stop, interval.saturating_sub(start.elapsed())) {
        start = Instant::now();
        verifier.replay_ahead(&mut prune_replicas)?;
    }
    Ok(prune_count)
}

/// Prints the resident memory and the disk use of each replica, every `interval`.
pub(super) fn print_usage(
    directory: &ClusterDirectory,
    interval: Duration,
    stop: &Receiver<()>,
) -> anyhow::Result<()> {
    let (cluster, start) = (directory.load_config()?.cluster, Instant::now());
    while wait_for_tick(stop, interval) {
        let (mut memory, mut disk, mut archive) = (String::new(), String::new(), String::new());
        for replica in cluster.iter_replicas() {
            let process_id =
                fs::read_to_string(directory.get_pid_path(replica)).unwrap_or_default();
            let data_directory = directory.get_data_directory(replica);
            memory += &format!(
                " {}",
                read_resident_mib(process_id.trim()).unwrap_or("-".into())
            );
            disk += &format!(" {}", measure_disk_bytes(&data_directory) >> 20);
            archive += &format!(
                " {}",
                measure_disk_bytes(&data_directory.join("archive")) >> 20
            );
        }
        let (seconds, own_memory) = (
            start.elapsed().as_secs_f64(),
            read_resident_mib("self").unwrap_or_default(),
        );
        eprintln!(
            "{seconds:7.1} s: MiB: memory{memory}; disk{disk}; of it archive{archive}; this process {own_memory}"
        );
    }
    Ok(())
}

fn read_resident_mib(process_id: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let kib = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next())?;
    Some((kib.parse::<u64>().ok()? >> 10).to_string())
}

/// Files that disappear during the walk count as empty.
fn measure_disk_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .map(|entry| measure_disk_bytes(&entry.path()))
            .sum(),
        Err(_) => fs::metadata(path).map_or(0, |metadata| metadata.blocks() * 512),
    }
}
