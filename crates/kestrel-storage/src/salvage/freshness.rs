//! Decides whose salvage files are current.
//!
//! A file that precedes a final batch, by that batch's time or by the recorded progress, is outdated. A replica with
//! neither its log nor that record cannot date the incident. For a file that is older than its own, it therefore needs
//! the firm's confirmation, which names both files and the recovered history by digest.

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::Timestamp;

use super::format::{
    Confirmation, Holders, ItemKey, SALVAGE_SUFFIX, SalvageFile, SalvageWriter, Summary,
};
use super::plan::{RecoveryOptions, RecoveryPlan};
use crate::error::Result;

/// Iterates over the exports in the salvage directory, except this replica's from before the loss of its votes.
/// `files` begins with the fresh export.
fn iter_confirmable_files(files: &[SalvageFile]) -> impl Iterator<Item = &SalvageFile> {
    let own = &files[0];
    files[1..].iter().filter(|file| {
        file.is_export()
            && (file.replica != own.replica || own.summary.has_votes || !file.summary.has_votes)
    })
}

/// Returns the replicas with a complete and current file, and those among them that hold their votes.
pub(super) fn check_files(
    cluster: &Cluster,
    files: &[SalvageFile],
    tip: HistoryPoint,
    final_timestamp: Timestamp,
    options: &RecoveryOptions,
    problems: &mut Vec<String>,
) -> (Holders, Holders) {
    let skew_max_us = cluster.get_limits().clock_skew_max_us;
    let is_written_before = |file: &SalvageFile, time: Timestamp| {
        file.summary.created_at.0.saturating_add(skew_max_us) < time.0
    };
    let progress_time = options
        .last_progress_time
        .filter(|time| *time <= options.now);
    let final_timestamp = final_timestamp.max(progress_time.unwrap_or_default());

    let own = &files[0];
    let published = iter_confirmable_files(files)
        .filter(|file| file.replica == own.replica)
        .max_by_key(|file| file.summary.created_at);
    let is_confirmed = |file: &SalvageFile| {
        let same_firm = files.iter().filter(|other| other.replica == file.replica);
        let mut confirmations = same_firm.filter_map(SalvageFile::read_confirmation);
        confirmations.any(|confirmation| {
            let is_named = |file: &SalvageFile| confirmation.file_digests.contains(&file.digest);
            confirmation.tip == tip && is_named(file) && published.is_some_and(is_named)
        })
    };
    let lacks_confirmation = |file: &SalvageFile| {
        !own.summary.has_votes
            && progress_time.is_none()
            && file.replica != own.replica
            && is_written_before(file, published.unwrap_or(own).summary.created_at)
            && !is_confirmed(file)
    };

    let (mut present, mut intact) = (Holders::default(), Holders::default());
    for file in files.iter().filter(|file| file.is_export()) {
        let description = file.get_description();
        if let Some(failure) = &file.failure {
            problems.push(failure.to_string());
        } else if is_written_before(file, final_timestamp) {
            problems.push(format!(
                "{description} was written before the last final batch"
            ));
        } else if lacks_confirmation(file) {
            problems.push(format!(
                "{description} may precede the last final batch, of which this replica has no record; it needs the \
                 confirmation-{}{SALVAGE_SUFFIX} that `data recover` writes from the current files of both firms",
                file.replica
            ));
        } else if !present.contains(file.replica) {
            present.insert(file.replica);
            if file.summary.has_votes {
                intact.insert(file.replica);
            }
        }
    }
    (present, intact)
}

impl RecoveryPlan {
    /// Writes `confirmation-N.salvage` to the salvage directory: this replica's signed statement that its disk, as it
    /// is now, and the files there give the reported history.
    pub fn write_confirmation(&self) -> Result<()> {
        let confirmation = Confirmation {
            tip: self.report.tip,
            file_digests: iter_confirmable_files(&self.files)
                .map(|file| file.digest)
                .collect(),
        };
        let summary = Summary {
            created_at: self.options.now,
            ..Summary::default()
        };

        let directory = self.store.with_disk(self.options.salvage_directory.clone());
        let name = format!("confirmation-{}{SALVAGE_SUFFIX}", self.store.replica);
        let mut writer = SalvageWriter::create(&directory, &name)?;
        writer.write_item(ItemKey::Confirmation, &confirmation)?;
        writer.finish(&summary, &*self.options.key)
    }
}
