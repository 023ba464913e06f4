//! The background I/O of a [`super::RecordLog`]: snapshots, and the preparation and reuse of segments.
//!
//! A snapshot file holds a [`SnapshotHeader`] and, from [`SNAPSHOT_OFFSET`], the snapshot.

use kestrel_protocol::ids::Sequence;
use serde::{Deserialize, Serialize};

use crate::container::{Checksum, HEADER_BYTES_MAX, Stored, compute_checksum};
use crate::directory::{DataDirectory, File, LOG_DIRECTORY, format_path};
use crate::disk::OpenMode;
use crate::error::Result;
use crate::log::pool::SegmentPool;

const SNAPSHOT_EXTENSION: &str = "snapshot";
/// The file of the previous snapshot. The next one overwrites it, because freeing blocks delays the log's syncs.
const SPARE_SNAPSHOT_PATH: &str = "log/snapshot.spare";
/// A multiple of the sector size, so that slices are direct writes.
const SNAPSHOT_OFFSET: u64 = 4096;

#[derive(Serialize, Deserialize)]
struct SnapshotHeader {
    record_count: u64,
    snapshot_bytes: u64,
    checksum: Checksum,
}

impl Stored for SnapshotHeader {
    const MAGIC: &'static [u8; 8] = b"KSTLSNAP";
}

fn format_snapshot_path(record_count: u64) -> String {
    format_path(LOG_DIRECTORY, record_count, SNAPSHOT_EXTENSION)
}

/// Returns the newest snapshot, with the count of the records that it covers.
pub(super) fn read_newest_snapshot(directory: &DataDirectory) -> Result<Option<(u64, Vec<u8>)>> {
    let Some(record_count) = directory
        .list_numbers(LOG_DIRECTORY, SNAPSHOT_EXTENSION)?
        .pop()
    else {
        return Ok(None);
    };
    let file = directory.open_file(&format_snapshot_path(record_count), OpenMode::Read)?;
    let (header, _) = directory.read_container::<SnapshotHeader>(&file, 0, HEADER_BYTES_MAX)?;
    let snapshot = file.read_range(SNAPSHOT_OFFSET, header.snapshot_bytes)?;

    if header.record_count != record_count || compute_checksum(&snapshot) != header.checksum {
        return Err(file.report_damage("the snapshot does not match its header"));
    }
    Ok(Some((record_count, snapshot)))
}

/// Writes the snapshots of a [`super::RecordLog`], and prepares its segments. It may run on another thread than the
/// log, and neither waits for the other.
///
/// The `pause` arguments are called after each write of `slice_bytes`. Sleeping there leaves the disk to the log.
pub struct Compactor {
    directory: DataDirectory,
    pool: SegmentPool,
    /// The records that the newest durable snapshot covers.
    covered_count: u64,
}

impl Compactor {
    pub(super) fn new(
        directory: &DataDirectory,
        mut pool: SegmentPool,
        covered_count: u64,
    ) -> Result<Self> {
        pool.ensure_spare()?;
        Ok(Self {
            directory: directory.clone(),
            pool,
            covered_count,
        })
    }

    /// Recycles the segments that the newest snapshot covers, and prepares spare ones. It does no I/O if neither is due.
    ///
    /// Call it regularly. Without a spare segment the current one grows, which makes syncs slower and keeps its records
    /// on the disk.
    pub fn maintain_segments(&mut self, mut pause: impl FnMut()) -> Result<()> {
        while self.pool.retire_segment(Sequence(self.covered_count))? {}
        while self.pool.needs_spare() {
            self.pool.prepare_slice()?;
            pause();
        }
        Ok(())
    }

    /// Stores `snapshot` durably as the state after the first `record_count` records, which need not be synced yet, and
    /// then calls [`Self::maintain_segments`]. It stores nothing unless `record_count` exceeds the last snapshot's.
    pub fn write_snapshot(
        &mut self,
        record_count: u64,
        snapshot: &[u8],
        mut pause: impl FnMut(),
    ) -> Result<()> {
        if record_count <= self.covered_count {
            return Ok(());
        }
        let directory = &self.directory;
        let header = SnapshotHeader {
            record_count,
            snapshot_bytes: snapshot.len() as u64,
            checksum: compute_checksum(snapshot),
        };
        let mut header_block = directory.encode_container(&header);
        header_block.resize(SNAPSHOT_OFFSET as usize, 0);

        let mut file = self.open_spare_file()?;
        file.write_at(0, &header_block)?;
        let mut offset = SNAPSHOT_OFFSET;
        for slice in snapshot.chunks(directory.options.slice_bytes) {
            file.write_at(offset, slice)?;
            offset += slice.len() as u64;
            pause();
        }
        file.sync()?;
        directory.rename_durably(SPARE_SNAPSHOT_PATH, &format_snapshot_path(record_count))?;
        self.covered_count = record_count;

        for older_count in directory.list_numbers(LOG_DIRECTORY, SNAPSHOT_EXTENSION)? {
            if older_count < record_count {
                directory
                    .rename_durably(&format_snapshot_path(older_count), SPARE_SNAPSHOT_PATH)?;
            }
        }
        self.maintain_segments(pause)
    }

    fn open_spare_file(&self) -> Result<File> {
        match self
            .directory
            .open_file(SPARE_SNAPSHOT_PATH, OpenMode::Write)
        {
            Err(error) if error.is_not_found() => self
                .directory
                .open_file(SPARE_SNAPSHOT_PATH, OpenMode::Create),
            result => result,
        }
    }
}
