//! A write-ahead log of arbitrary records, with snapshots, in the format of the replica's log.

mod compactor;
mod sync_task;

use std::sync::Arc;

use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ReplicaId, Sequence};

pub use self::compactor::Compactor;
use self::compactor::read_newest_snapshot;
pub use self::sync_task::{SyncReceipt, SyncTask};
use crate::directory::{DAMAGED_INFIX, DataDirectory, LOG_DIRECTORY};
use crate::disk::Disk;
use crate::error::Result;
use crate::log::appender::FrameAppender;
use crate::log::format::format_segment_path;
use crate::log::pool::SegmentQueues;
use crate::log::scan::SegmentFrames;
use crate::options::StorageOptions;

/// The owner in the segment headers. No replica has this id, so the two kinds of log refuse each other's files.
const OWNER_ID: ReplicaId = ReplicaId(u16::MAX);
/// Exists until a new log is durable, so that an interrupted creation is repeated and not taken for damage.
const CREATION_MARKER: &str = "creating";

/// A log of byte strings in the directory `log/` of a [`Disk`]. Records are numbered from 1.
///
/// After a crash or a power loss, [`Self::open`] returns a snapshot and the records after it: a prefix of the appended
/// ones that includes every synced one. A record's bytes cannot pass as framing, because the checksums are keyed with a
/// secret. A failed write or sync is permanent for this value.
///
/// ```
/// # use std::sync::Arc;
/// # use kestrel_protocol::crypto::Digest;
/// # use kestrel_storage::{RealDisk, RecordLog, StorageOptions};
/// # let directory = tempfile::tempdir()?;
/// let disk = Arc::new(RealDisk::new(directory.path()));
/// let cluster_id = Digest([7; 32]);
///
/// let mut opened = RecordLog::open(disk.clone(), cluster_id, StorageOptions::default())?;
/// assert!(opened.is_new);
/// opened.log.append(b"add 1");
/// let record_count = opened.log.append(b"add 2");
/// opened.log.append(b"add 4");
/// opened.log.sync()?;
/// opened.compactor.write_snapshot(record_count, b"sum 3", || {})?;
/// drop(opened);
///
/// let opened = RecordLog::open(disk, cluster_id, StorageOptions::default())?;
/// assert_eq!(opened.snapshot.as_deref(), Some(&b"sum 3"[..]));
/// assert_eq!(opened.records, [b"add 4"]);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct RecordLog {
    directory: DataDirectory,
    appender: FrameAppender,
    record_count: u64,
}

/// A recovered [`RecordLog`]. The disk stays locked until `log` and `compactor` are dropped.
pub struct OpenedRecordLog {
    pub log: RecordLog,
    pub compactor: Compactor,
    /// The newest snapshot, if one was written.
    pub snapshot: Option<Vec<u8>>,
    /// The records that `snapshot` does not cover, oldest first.
    pub records: Vec<Vec<u8>>,
    /// Whether the directory held no log.
    pub is_new: bool,
}

impl RecordLog {
    /// Locks `disk` and recovers its log, or creates one if `log/` is empty or missing. A torn tail is dropped.
    ///
    /// Damage to synced data gives [`crate::StorageError::Damaged`] and changes no file. A log that was created with
    /// another `cluster_id` gives [`crate::StorageError::Unusable`]. Of `options`, the seed and the sizes of blocks,
    /// segments and slices apply.
    pub fn open(
        disk: Arc<dyn Disk>,
        cluster_id: Digest,
        options: StorageOptions,
    ) -> Result<OpenedRecordLog> {
        let (directory, queues) = lock_directory(disk, cluster_id, options)?;
        let is_empty = directory.list_names(LOG_DIRECTORY)?.is_empty();
        if is_empty || directory.has_marker(CREATION_MARKER)? {
            create_log(&directory, &queues)
        } else {
            recover_log(&directory, &queues)
        }
    }

    /// Locks `disk`, renames the files of its log to `*.damaged-K`, and creates an empty log.
    pub fn recreate(
        disk: Arc<dyn Disk>,
        cluster_id: Digest,
        options: StorageOptions,
    ) -> Result<OpenedRecordLog> {
        let (directory, queues) = lock_directory(disk, cluster_id, options)?;
        create_log(&directory, &queues)
    }

    /// Returns the number of the last appended record, counted since the log was created.
    pub fn get_record_count(&self) -> u64 {
        self.record_count
    }

    /// Adds `record` to the next frame, in memory, and returns its number.
    pub fn append(&mut self, record: &[u8]) -> u64 {
        self.record_count += 1;
        self.appender.begin_frame();
        let payload = self.appender.extend_payload(Sequence(self.record_count));
        codec::encode_into(serde_bytes::Bytes::new(record), payload);
        self.record_count
    }

    /// Writes the appended records as one frame, without a sync. They then survive the process, but not a power loss.
    pub fn write(&mut self) -> Result<()> {
        self.appender.write()
    }

    /// Writes and syncs all appended records.
    pub fn sync(&mut self) -> Result<()> {
        self.appender.sync()
    }

    /// Writes the appended records, and returns the task that syncs them. The log may be written while it runs.
    pub fn begin_sync(&mut self) -> Result<SyncTask> {
        self.appender.write()?;
        let (segment_numbers, end_offset) = self.appender.describe_unsynced();
        Ok(SyncTask {
            directory: self.directory.clone(),
            segment_numbers,
            end_offset,
        })
    }

    /// The records before the task's [`Self::begin_sync`] are durable unless this fails. A failure is permanent.
    pub fn finish_sync(&mut self, receipt: SyncReceipt) -> Result<()> {
        self.appender.finish_sync(receipt.result)
    }

    /// Syncs, then appends a frame without records, unless the log ends with one. Damage to the last frame of records
    /// can be told from a torn write only after this. Call it when the log becomes idle, and at shutdown.
    pub fn mark_synced(&mut self) -> Result<()> {
        self.appender.mark_synced(|appender| {
            appender.begin_frame();
        })
    }
}

fn lock_directory(
    disk: Arc<dyn Disk>,
    cluster_id: Digest,
    options: StorageOptions,
) -> Result<(DataDirectory, Arc<SegmentQueues>)> {
    let directory = DataDirectory {
        disk,
        cluster_id,
        replica: OWNER_ID,
        options,
    };
    let queues = SegmentQueues::new(directory.lock()?);
    directory.create_directories(&[LOG_DIRECTORY])?;
    Ok((directory, queues))
}

fn create_log(directory: &DataDirectory, queues: &Arc<SegmentQueues>) -> Result<OpenedRecordLog> {
    directory.write_marker(CREATION_MARKER)?;
    for name in directory.list_names(LOG_DIRECTORY)? {
        if !name.contains(DAMAGED_INFIX) {
            directory.move_aside(&format!("{LOG_DIRECTORY}/{name}"))?;
        }
    }

    let (appender, pool) = FrameAppender::create(directory, queues)?;
    let mut log = RecordLog {
        directory: directory.clone(),
        appender,
        record_count: 0,
    };
    log.mark_synced()?;
    directory.remove_marker(CREATION_MARKER)?;

    Ok(OpenedRecordLog {
        log,
        compactor: Compactor::new(directory, pool, 0)?,
        snapshot: None,
        records: Vec::new(),
        is_new: true,
    })
}

fn recover_log(directory: &DataDirectory, queues: &Arc<SegmentQueues>) -> Result<OpenedRecordLog> {
    let (covered_count, snapshot) = read_newest_snapshot(directory)?.unzip();
    let covered_count = covered_count.unwrap_or(0);

    directory.recover_segments()?;
    let mut records = Vec::new();
    let summary = directory.scan_log(0, |segment| {
        collect_records(directory, &segment, covered_count, &mut records)
    })?;

    let (appender, pool) = FrameAppender::resume(directory, queues, &summary)?;
    // A snapshot may cover records that a power loss has taken from the log.
    let record_count = appender.get_sequence_max().0.max(covered_count);
    let mut log = RecordLog {
        directory: directory.clone(),
        appender,
        record_count,
    };
    // The new frame also ends the chain of whatever torn frames lie beyond it.
    log.mark_synced()?;

    Ok(OpenedRecordLog {
        log,
        compactor: Compactor::new(directory, pool, covered_count)?,
        snapshot,
        records,
        is_new: false,
    })
}

/// Appends to `records` those of `segment` whose number exceeds `covered_count`.
fn collect_records(
    directory: &DataDirectory,
    segment: &SegmentFrames<'_>,
    covered_count: u64,
    records: &mut Vec<Vec<u8>>,
) -> Result<()> {
    for frame in &segment.frames {
        let mut remainder = frame.payload;
        let mut frame_records: Vec<&[u8]> = Vec::new();
        while !remainder.is_empty() {
            let record = codec::decode_prefix(&mut remainder).map_err(|error| {
                directory.report_unusable(&format_segment_path(segment.number), error)
            })?;
            frame_records.push(record);
        }

        // `sequence_max` is the number of the frame's last record. Numbers skip only where a snapshot was ahead of the log.
        let last_number = frame.header.sequence_max.0;
        let uncovered_count = last_number.saturating_sub(covered_count);
        if uncovered_count > (records.len() + frame_records.len()) as u64 {
            let detail = format!(
                "it lacks records between {covered_count}, which the newest snapshot covers, and {last_number}"
            );
            return Err(directory.report_damage(LOG_DIRECTORY, detail));
        }
        let skipped_count = frame_records.len().saturating_sub(uncovered_count as usize);
        records.extend(
            frame_records[skipped_count..]
                .iter()
                .map(|record| record.to_vec()),
        );
    }
    Ok(())
}
