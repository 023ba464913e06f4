//! Refuses export targets whose replacement could lose something.

use std::collections::BTreeSet;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use kestrel_protocol::ids::Sequence;

use super::ReplicaRecord;
use crate::csv::CsvTargets;
use crate::error::{AuditError, Result};
use crate::log_range::read_log_range;
use crate::output_file::{resolve_standard_output, resolve_target};
use crate::signed_file::{is_evidence_file, is_signed_log};

/// The files of one export. `-` is standard output.
#[derive(Clone, Debug, Default)]
pub struct ExportTargets {
    /// The CSV files.
    pub csv: CsvTargets,
    /// The signed log.
    pub log: Option<PathBuf>,
    /// The replica's evidence of equivocation.
    pub evidence: Option<PathBuf>,
}

impl ExportTargets {
    /// Iterates over the targets that hold batches or rows.
    pub(super) fn iter_history_paths(&self) -> impl Iterator<Item = &Path> {
        self.csv.iter_paths().chain(self.log.as_deref())
    }

    /// Iterates over all targets.
    pub fn iter_paths(&self) -> impl Iterator<Item = &Path> {
        self.iter_history_paths().chain(self.evidence.as_deref())
    }
}

impl ReplicaRecord {
    /// Fails if an export of the batches after `after_sequence`, through `last_sequence`, would replace a file that may
    /// hold something else.
    pub(super) fn check_replacements(
        &self,
        targets: &ExportTargets,
        after_sequence: Sequence,
        last_sequence: Sequence,
    ) -> Result<()> {
        if after_sequence > Sequence(0)
            && let Some(path) = targets.iter_history_paths().find(|path| has_content(path))
        {
            let content = format!("may be the only copy of the batches up to {after_sequence}");
            return Err(refuse_replacement(path, &content));
        }

        let is_log = |path: &&Path| has_content(path) && is_signed_log(path, &self.cluster);
        if let Some(path) = targets.log.as_deref().filter(is_log) {
            let is_contained = match read_log_range(&self.cluster, path).and_then(|range| range.end)
            {
                Some(end) if end.sequence <= last_sequence => {
                    self.store.find_final_point(end.sequence)? == Some(end)
                }
                _ => false,
            };
            if !is_contained {
                return Err(refuse_replacement(
                    path,
                    "may be the only copy of batches that this replica does not hold",
                ));
            }
        }
        Ok(())
    }

    /// Fails if a target is a signed log but not the new log, or holds evidence that the export does not write there again.
    pub(super) fn check_signed_targets(&self, targets: &ExportTargets) -> Result<()> {
        for path in targets.iter_paths().filter(|path| has_content(path)) {
            // A prune would still count on that log.
            if Some(path) != targets.log.as_deref() && is_signed_log(path, &self.cluster) {
                return Err(refuse_replacement(path, "is a signed log"));
            }
            if is_evidence_file(path, &self.cluster, |_| true) {
                let is_rewritten = Some(path) == targets.evidence.as_deref();
                let evidence = self.store.read_evidence()?;
                if !is_evidence_file(path, &self.cluster, |proof| {
                    is_rewritten && evidence.contains(proof)
                }) {
                    return Err(refuse_replacement(
                        path,
                        "holds evidence that would be lost",
                    ));
                }
            }
        }
        Ok(())
    }
}

fn refuse_replacement(path: &Path, content: &str) -> AuditError {
    let path = path.display();
    AuditError::Refused(format!(
        "{path} exists, and {content}; use another name or --overwrite"
    ))
}

pub(crate) fn has_content(path: &Path) -> bool {
    path.metadata()
        .is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
}

/// Returns the device and the inode of the file or pipe at `path`. A character device, such as a terminal, stores nothing.
fn find_file_id(path: &Path) -> Option<(u64, u64)> {
    let metadata = resolve_standard_output(path).metadata().ok()?;
    (!metadata.file_type().is_char_device()).then(|| (metadata.dev(), metadata.ino()))
}

fn check_standard_error(path: &Path) -> Result<()> {
    if find_file_id(path).is_some_and(|id| Some(id) == find_file_id(Path::new("/dev/stderr"))) {
        return Err(AuditError::Refused(format!(
            "the target {} also receives standard error, whose messages would corrupt it; redirect that elsewhere",
            path.display()
        )));
    }
    Ok(())
}

/// Fails if a signed file shares a pipe with standard error. CSV rows may, as for a pager.
pub(super) fn check_signed_streams(targets: &ExportTargets) -> Result<()> {
    let mut paths = targets.log.iter().chain(&targets.evidence);
    paths.try_for_each(|path| check_standard_error(path))
}

/// Fails if two of `paths` name one file, if standard error is redirected to one, or if one would replace a key, a
/// configuration or a replica's data.
pub(crate) fn check_targets<'a>(
    paths: impl Iterator<Item = &'a Path>,
    data_directory: Option<&Path>,
) -> Result<()> {
    let data_directory = data_directory.and_then(|directory| directory.canonicalize().ok());
    let mut resolved_paths = BTreeSet::new();
    let mut file_ids = BTreeSet::new();
    for path in paths {
        if resolve_standard_output(path).is_file() {
            check_standard_error(path)?;
        }
        let resolved = resolve_target(path).map_err(AuditError::wrap_io("create", path))?;
        let resolved = resolved.unwrap_or_else(|| path.to_owned());
        let extension = resolved.extension().unwrap_or_default();
        let is_data = data_directory
            .as_ref()
            .is_some_and(|directory| resolved.starts_with(directory));

        if extension == "key" || extension == "toml" || is_data {
            return Err(AuditError::Refused(format!(
                "{} names a key, a configuration or the replica's data; use another path",
                path.display()
            )));
        }
        if !resolved_paths.insert(resolved)
            || find_file_id(path).is_some_and(|id| !file_ids.insert(id))
        {
            return Err(AuditError::Refused(format!(
                "the outputs must name different files, and two name {}",
                path.display()
            )));
        }
    }
    Ok(())
}
