//! `replica-N/progress`: when a batch last became final. It outlives the data directory, so that `data recover` can
//! tell the salvage files of an earlier incident from current ones.

use std::fs::{self, File};
use std::io::{self, Write};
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

/// Returns the time that replica `id` has recorded, unless the file is missing or unreadable.
pub fn read_progress_time(directory: &ClusterDirectory, id: ReplicaId) -> Option<Timestamp> {
    let text = fs::read_to_string(directory.get_replica_directory(id).join(FILE_NAME)).ok()?;
    text.trim().parse().ok().map(Timestamp)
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
