//! Removes the archived history that signed logs hold.

use std::fs::File;
use std::path::PathBuf;

use kestrel_protocol::ids::Sequence;
use kestrel_storage::PruneReport;

use super::ReplicaRecord;
use super::marker::{ExportState, ExportedRange};
use crate::error::{AuditError, Result};
use crate::verify::{LogInputs, verify_logs};

const REMEDY: &str = "run `kestrel audit export` with --log to a file first";

/// The history that a prune may remove.
#[derive(Clone, Debug, Default)]
pub enum PruneScope {
    /// What [`ReplicaRecord::export_history`] has written to signed logs.
    #[default]
    Exported,
    /// What these signed logs hold, in any order. They are verified and synced, and may come from any replica.
    Logs(Vec<PathBuf>),
    /// Everything up to the stable checkpoint. Unless another replica keeps that history, it is lost.
    All,
}

impl ReplicaRecord {
    /// Removes the archive files within `scope`, up to the last checkpoint in it that the replica has kept. Returns
    /// `None` if there is no such checkpoint. The replica may be running, and an interrupted prune can be repeated.
    pub fn prune_history(&self, scope: &PruneScope) -> Result<Option<PruneReport>> {
        let state = match scope {
            PruneScope::Exported => self.read_export_state()?,
            PruneScope::Logs(paths) => self.verify_exports(paths)?,
            PruneScope::All => return self.prune_range(Sequence(0), Sequence(u64::MAX)),
        };
        let base_sequence = self.store.find_base_sequence()?.unwrap_or_default();

        let obstacle = match state {
            ExportState::Exported(range) if range.after_sequence <= base_sequence => {
                return self.prune_range(range.after_sequence, range.end.sequence);
            }
            ExportState::Exported(range) => {
                format!(
                    "the batches up to {} have not been exported",
                    range.after_sequence
                )
            }
            ExportState::NotExported => "nothing has been exported as a signed log".to_owned(),
            ExportState::UnknownKind => format!(
                "{} does not say whether the last export was a signed log, and --log names none",
                self.marker_path.display()
            ),
            ExportState::OtherHistory(sequence)
            | ExportState::Ahead(sequence)
            | ExportState::Gap {
                last_exported: sequence,
                ..
            } => {
                format!("the exports end at a batch {sequence} that this replica does not hold")
            }
        };
        Err(AuditError::Refused(format!("{obstacle}; {REMEDY}")))
    }

    /// Prunes for an operator who needs none of the batches after `after_sequence`, through `last_sequence`.
    fn prune_range(
        &self,
        after_sequence: Sequence,
        last_sequence: Sequence,
    ) -> Result<Option<PruneReport>> {
        let report = self.store.prune(last_sequence)?;
        self.accept_gap(after_sequence)?;
        Ok(report)
    }

    fn verify_exports(&self, paths: &[PathBuf]) -> Result<ExportState> {
        for path in paths {
            let file = File::open(path).map_err(AuditError::wrap_io("read", path))?;
            if self.is_volatile(path) {
                let reason = "it is not on a disk, so a power loss would erase it";
                return Err(AuditError::from_invalid_file("log", path, reason));
            }
            let sync_name = |()| kestrel_config::sync_parent_directory(&path.canonicalize()?);
            file.sync_all()
                .and_then(sync_name)
                .map_err(AuditError::wrap_io("sync", path))?;
        }

        let inputs = LogInputs {
            logs: paths.to_vec(),
            ..LogInputs::default()
        };
        let report = verify_logs(&self.cluster, &inputs, &mut [], |_| {})?;
        let range = ExportedRange {
            after_sequence: Sequence(report.start.sequence.0 - 1),
            end: report.end,
        };
        self.locate_range(range, None)
    }
}
