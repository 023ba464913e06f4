//! Local sizes, budgets and intervals. They do not affect replicated state, so replicas may differ in them.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct StorageOptions {
    /// Secret randomness for the log's checksum keys. It must differ between starts.
    pub seed: [u8; 32],
    /// Log frames begin at multiples of this size. It must be a multiple of the unit in which the disk tears writes.
    pub block_bytes: u64,
    /// Size of the first log segments. Later ones grow with the log.
    pub segment_bytes_min: u64,
    pub segment_bytes_max: u64,
    /// Whether a new segment is filled with zeros, so that a sync of the log changes no metadata. Otherwise it is sparse,
    /// which halves the writes of a growing log. Turn it off if no request waits for a sync (journal/gateway-threads.md).
    pub fills_segments: bool,
    /// Bytes of closed segments that are kept although the archive holds their batches, until a checkpoint covers them.
    pub retained_log_bytes: u64,
    /// Bytes of retired segments that are kept for reuse. The others are removed.
    pub recycled_bytes_max: u64,
    /// Bytes of batches that are compressed together and share one commit proof in the archive.
    pub archive_block_bytes: usize,
    pub archive_file_bytes: u64,
    /// Bytes per write of a checkpoint or of a new segment.
    pub slice_bytes: usize,
    /// Pause between two such writes, which leaves the disk to the log. It is skipped when work accumulates.
    pub slice_interval: Duration,
    /// Bytes of final batches that may wait for the archive before the ledger reports congestion.
    pub queued_bytes_max: usize,
    /// Bytes of chunks and runs that one peer may have this replica read per second.
    pub peer_bytes_per_second: u64,
    /// Pause between two backfill requests.
    pub backfill_interval: Duration,
    /// Time after which a backfill request goes to the next peer.
    pub backfill_timeout: Duration,
    /// Pause after no peer has supplied a gap.
    pub backfill_retry_interval: Duration,
    /// Time from the start to the first reading of the whole archive, which finds damaged blocks.
    pub scrub_delay: Duration,
    /// The replica warns when the disk has less free space.
    pub free_bytes_warning: u64,
    /// The replica stops when the disk has less free space.
    pub free_bytes_min: u64,
    /// Whether `open` may read the files and run the two engines at the same time, on three threads.
    pub is_recovery_parallel: bool,
    /// Whether any cluster may keep its data on tmpfs or ramfs. A development cluster always may.
    pub allows_volatile_disk: bool,
}

/// The environment variable that sets [`StorageOptions::allows_volatile_disk`] when it is 1. It is for trials and tests.
pub(crate) const VOLATILE_DISK_VARIABLE: &str = "KESTREL_ALLOW_VOLATILE_DATA";

impl Default for StorageOptions {
    /// The production values, with a random seed. `docs/storage.md` gives the reason for each.
    fn default() -> Self {
        Self {
            seed: kestrel_protocol::crypto::generate_random(),
            block_bytes: 4096,
            segment_bytes_min: 2 << 20,
            segment_bytes_max: 16 << 20,
            fills_segments: true,
            retained_log_bytes: 32 << 20,
            recycled_bytes_max: 1 << 30,
            archive_block_bytes: 512 << 10,
            archive_file_bytes: 64 << 20,
            slice_bytes: 128 << 10,
            slice_interval: Duration::from_millis(5),
            queued_bytes_max: 32 << 20,
            peer_bytes_per_second: 64 << 20,
            backfill_interval: Duration::from_millis(20),
            backfill_timeout: Duration::from_secs(2),
            backfill_retry_interval: Duration::from_secs(10),
            scrub_delay: Duration::from_secs(60),
            free_bytes_warning: 4 << 30,
            free_bytes_min: 256 << 20,
            is_recovery_parallel: true,
            allows_volatile_disk: std::env::var_os(VOLATILE_DISK_VARIABLE)
                .is_some_and(|value| value == "1"),
        }
    }
}

impl StorageOptions {
    /// Returns sizes at which a short simulation recycles segments and fills archive files. Recovery uses one thread.
    pub fn create_small(seed: [u8; 32]) -> Self {
        Self {
            seed,
            block_bytes: 512,
            segment_bytes_min: 8 << 10,
            segment_bytes_max: 16 << 10,
            fills_segments: true,
            retained_log_bytes: 8 << 10,
            recycled_bytes_max: 64 << 10,
            archive_block_bytes: 2 << 10,
            archive_file_bytes: 8 << 10,
            slice_bytes: 8 << 10,
            slice_interval: Duration::from_millis(1),
            queued_bytes_max: 1 << 20,
            peer_bytes_per_second: 8 << 20,
            backfill_interval: Duration::from_millis(5),
            backfill_timeout: Duration::from_millis(200),
            backfill_retry_interval: Duration::from_secs(1),
            scrub_delay: Duration::from_secs(5),
            free_bytes_warning: 64 << 10,
            free_bytes_min: 16 << 10,
            is_recovery_parallel: false,
            allows_volatile_disk: true,
        }
    }
}
