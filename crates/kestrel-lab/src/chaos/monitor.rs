//! The background work of a chaos run: pruning the verified history, reading metrics, and printing memory and disk use.

use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Context;
use kestrel_config::ClusterDirectory;
use kestrel_protocol::ids::Sequence;
use kestrel_storage::StorageError;

use super::load::join_tasks;
use crate::verify::{Verifier, open_store};

/// The interval between two reads of a replica's metrics, and the timeout of each.
const METRICS_INTERVAL: Duration = Duration::from_millis(250);

/// Returns whether `interval` passed before the sender of `stop` was dropped.
fn wait_for_tick(stop: &Receiver<()>, interval: Duration) -> bool {
    stop.recv_timeout(interval) == Err(RecvTimeoutError::Timeout)
}

/// A checkpoint that a fault has damaged cannot become the archive's base. The next one can.
fn ignore_damage<T>(result: Result<Option<T>, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(error) if error.is_damage() => {
            eprintln!("a prune is skipped: {error}");
            Ok(None)
        }
        result => result,
    }
}

/// Pins each stable checkpoint, replays the final order and prunes each archive through it, every `interval`. Returns
/// the number of prunes.
///
/// `disk_lock` keeps a prune from running while a data directory is copied or removed.
pub(super) fn prune_archives(
    verifier: &mut Verifier,
    directory: &ClusterDirectory,
    disk_lock: &Mutex<()>,
    interval: Duration,
    stop: &Receiver<()>,
) -> anyhow::Result<usize> {
    let cluster = directory.load_config()?.cluster;
    let list_stores = || {
        let replicas = cluster
            .iter_replicas()
            .filter(|replica| directory.get_data_directory(*replica).exists());
        replicas.map(|replica| (replica, open_store(directory, &cluster, replica)))
    };
    let mut prune_count = 0;
    let mut replayed_sequence = Sequence(0);

    let mut start = Instant::now();
    while wait_for_tick(stop, interval.saturating_sub(start.elapsed())) {
        start = Instant::now();
        let guard = disk_lock.lock().expect("no thread panics");
        for (replica, store) in list_stores() {
            let result = ignore_damage(store.pin_checkpoint(replayed_sequence));
            result.with_context(|| format!("cannot pin the checkpoint of replica {replica}"))?;
        }
        drop(guard);

        verifier.replay_ahead(|sequence| {
            replayed_sequence = sequence;
            let _guard = disk_lock.lock().expect("no thread panics");
            // A prune frees its files slowly, and faults wait for `disk_lock` meanwhile.
            let reports = thread::scope(|scope| {
                let tasks = list_stores().map(|(replica, store)| {
                    scope.spawn(move || {
                        let report = ignore_damage(store.prune(sequence));
                        report.with_context(|| format!("cannot prune running replica {replica}"))
                    })
                });
                join_tasks(tasks.collect())
            })?;
            prune_count += reports.iter().flatten().count();
            Ok(())
        })?;
    }
    Ok(prune_count)
}

/// Returns the sum of the increases of `kestrel_assembled_proposals_total`, over all replicas and their restarts.
pub(super) fn count_assembled_proposals(
    directory: &ClusterDirectory,
    stop: &Receiver<()>,
) -> anyhow::Result<u64> {
    let mut latest_counts = Vec::new();
    for replica in directory.load_config()?.cluster.iter_replicas() {
        let address = directory.load_settings(replica)?.metrics_address;
        latest_counts.extend(address.map(|address| (address, 0)));
    }

    let mut total_count = 0;
    while wait_for_tick(stop, METRICS_INTERVAL) {
        for (address, latest_count) in &mut latest_counts {
            if let Some(count) = read_counter(address, "kestrel_assembled_proposals_total") {
                total_count += count.checked_sub(*latest_count).unwrap_or(count);
                *latest_count = count;
            }
        }
    }
    Ok(total_count)
}

/// Returns `None` if the replica at `address` is stopped or paused.
fn read_counter(address: &SocketAddr, name: &str) -> Option<u64> {
    let mut stream = TcpStream::connect_timeout(address, METRICS_INTERVAL).ok()?;
    stream.set_read_timeout(Some(METRICS_INTERVAL)).ok()?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let response = io::read_to_string(stream).ok()?;
    let mut lines = response.lines();
    lines.find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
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
