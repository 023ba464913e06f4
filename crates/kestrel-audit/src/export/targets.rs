//! Refuses export targets whose replacement could lose something.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::Sequence;

use crate::csv::CsvTargets;
use crate::error::{AuditError, Result};
use crate::output_file::resolve_target;
use crate::signed_file::is_signed_log;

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

    /// Fails if an export that begins after `after_sequence` would replace a file that may hold earlier batches.
    pub(super) fn check_replacements(
        &self,
        cluster: &Cluster,
        after_sequence: Sequence,
    ) -> Result<()> {
        let refuse = |path: &Path, content: &str| {
            let path = path.display();
            Err(AuditError::Refused(format!(
                "{path} exists, and {content}; use another name or --overwrite"
            )))
        };

        if after_sequence > Sequence(0)
            && let Some(path) = self.iter_history_paths().find(|path| has_content(path))
        {
            return refuse(
                path,
                &format!("may be the only copy of the batches up to {after_sequence}"),
            );
        }
        // A prune would still count on that log.
        let mut other_paths = self
            .iter_paths()
            .filter(|path| Some(*path) != self.log.as_deref());
        match other_paths.find(|path| has_content(path) && is_signed_log(path, cluster)) {
            Some(path) => refuse(path, "is a signed log"),
            None => Ok(()),
        }
    }
}

pub(crate) fn has_content(path: &Path) -> bool {
    path.metadata()
        .is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
}

/// Fails if two of `paths` name one file, or if one would replace a key, a configuration or a replica's data.
pub(crate) fn check_targets<'a>(
    paths: impl Iterator<Item = &'a Path>,
    data_directory: Option<&Path>,
) -> Result<()> {
    let data_directory = data_directory.and_then(|directory| directory.canonicalize().ok());
    let mut resolved_paths = BTreeSet::new();
    for path in paths {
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
        if !resolved_paths.insert(resolved) {
            return Err(AuditError::Refused(format!(
                "the outputs must name different files, and two name {}",
                path.display()
            )));
        }
    }
    Ok(())
}
