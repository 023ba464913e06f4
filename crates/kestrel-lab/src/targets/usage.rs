//! The processor time, memory and disk space of the replicas.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Context;

use crate::chaos::cluster::LocalCluster;

/// The unit of the processor times in `/proc`.
const TICKS_PER_SECOND: f64 = 100.0;
const BYTES_PER_BLOCK: u64 = 512;

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub unix_ns: u64,
    /// The mean over the running replicas.
    pub processor_seconds: f64,
    /// The mean over the running replicas.
    pub resident_mib: f64,
    /// The highest of any running replica since its start.
    pub peak_resident_mib: f64,
    /// The largest data directory, without its archive.
    pub disk_mib: f64,
}

impl Usage {
    pub fn read(cluster: &LocalCluster, unix_ns: u64) -> anyhow::Result<Self> {
        let mut usage = Self {
            unix_ns,
            ..Self::default()
        };
        let process_count = cluster.iter_process_ids().count() as f64;
        for id in cluster.iter_process_ids() {
            let statistics = fs::read_to_string(format!("/proc/{id}/stat"))?;
            let fields = statistics
                .rsplit(')')
                .next()
                .unwrap_or_default()
                .split_whitespace();
            let ticks = fields
                .skip(11)
                .take(2)
                .map(str::parse::<f64>)
                .sum::<Result<f64, _>>()?;
            usage.processor_seconds += ticks / TICKS_PER_SECOND / process_count;
            let status = fs::read_to_string(format!("/proc/{id}/status"))?;
            let read_mib = |name: &str| {
                let text = status
                    .lines()
                    .find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
                anyhow::Ok(
                    text.context("a replica stopped by itself")?
                        .parse::<f64>()?
                        / 1024.0,
                )
            };
            usage.resident_mib += read_mib("VmRSS:")? / process_count;
            usage.peak_resident_mib = usage.peak_resident_mib.max(read_mib("VmHWM:")?);
        }
        let sizes = (0..cluster.get_replica_count())
            .map(|index| count_bytes(&cluster.get_data_directory(index)));
        usage.disk_mib = sizes.max().unwrap_or(0) as f64 / f64::from(1 << 20);
        Ok(usage)
    }
}

/// Skips the archive, and the files that the replica removes meanwhile.
fn count_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory)
        .into_iter()
        .flatten()
        .flatten()
        .filter(|entry| entry.file_name() != "archive");
    let count_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => count_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * BYTES_PER_BLOCK),
    };
    entries.map(count_entry).sum()
}

/// Returns by how many percent the highest value of `later` exceeds the highest of `earlier`.
pub fn compute_growth(earlier: &[Usage], later: &[Usage], get_value: fn(&Usage) -> f64) -> f64 {
    let find_peak = |samples: &[Usage]| {
        samples
            .iter()
            .map(get_value)
            .fold(f64::MIN_POSITIVE, f64::max)
    };
    100.0 * (find_peak(later) / find_peak(earlier) - 1.0)
}
