//! `replica-N/progress`: when a batch last became final. It outlives the data directory, so that `data recover` can
//! tell the salvage files of an earlier incident from current ones.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use kestrel_config::ClusterDirectory;
use kestrel_protocol::ids::{ReplicaId, Timestamp};
use kestrel_protocol::status::{ReplicaState, ReplicaStatus};

use crate::shutdown::Shutdown;
use crate::status::PublishedStatus;

pub const FILE_NAME: &str = "progress";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
const WRITE_DELAY_MAX: Duration = Duration::from_secs(2);

/// Returns the time that replica `id` has recorded, unless the file is missing, unreadable, or a copy that may be old.
pub fn read_progress_time(directory: &ClusterDirectory, id: ReplicaId) -> Option<Timestamp> {
    let path = directory.get_replica_directory(id).join(FILE_NAME);
    let time_us = fs::read_to_string(&path).ok()?.trim().parse().ok()?;
    // No copy keeps the time of the inode's last change.
    let changed_at = Duration::from_secs(path.metadata().ok()?.ctime().try_into().ok()?);
    (changed_at.abs_diff(Duration::from_micros(time_us)) <= WRITE_DELAY_MAX)
        .then_some(Timestamp(time_us))
}

/// Overwrites the file in place and without a sync, so that it does not delay the log.
fn write_current_time(path: &Path) -> io::Result<()> {
    let time_us = SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_micros();
    let mut file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)?;
    file.write_all(format!("{time_us:020}\n").as_bytes())
}

/// Runs until the replica stops.
pub fn record_progress(path: &Path, status: &PublishedStatus, shutdown: &Shutdown) {
    let mut previous_sequence = status.get_status().final_sequence;
    let mut next_write_time = Instant::now();
    let mut has_warned = false;
    while !shutdown.is_requested() {
        thread::sleep(POLL_INTERVAL);
        let ReplicaStatus {
            state,
            final_sequence,
            ..
        } = status.get_status();
        let has_advanced =
            std::mem::replace(&mut previous_sequence, final_sequence) < final_sequence;
        if has_advanced && state == ReplicaState::Active && Instant::now() >= next_write_time {
            next_write_time = Instant::now() + WRITE_INTERVAL;
            if let Err(error) = write_current_time(path)
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(path = %path.display(), %error, "cannot record the time of the last final batch");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restored_copy_of_the_file_is_ignored() {
        let root = tempfile::tempdir().unwrap();
        let (directory, id) = (ClusterDirectory::new(root.path()), ReplicaId(0));
        fs::create_dir(directory.get_replica_directory(id)).unwrap();
        let path = directory.get_replica_directory(id).join(FILE_NAME);
        fs::write(&path, "1000000\n").unwrap();
        assert_eq!(read_progress_time(&directory, id), None);
        write_current_time(&path).unwrap();
        assert!(read_progress_time(&directory, id).is_some());
    }
}
