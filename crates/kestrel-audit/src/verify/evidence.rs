//! Verifies evidence of equivocation.

use std::path::Path;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, View};

use crate::error::{AuditError, Result};
use crate::signed_file::{Entry, EntryReader};

const EVIDENCE_KIND: &str = "evidence";

/// Verifies the file that [`crate::ReplicaRecord::export_history`] wrote, and returns each view in which its primary
/// signed two conflicting proposals, with that primary. A view that the file repeats is returned once.
///
/// The exporter can omit evidence, so an empty result clears nobody.
pub fn verify_evidence(cluster: &Cluster, path: &Path) -> Result<Vec<(View, ReplicaId)>> {
    let refuse = |reason: String| AuditError::from_invalid_file(EVIDENCE_KIND, path, reason);
    let mut reader = EntryReader::open(EVIDENCE_KIND, path, cluster)?;
    let mut equivocations = std::collections::BTreeSet::new();
    for number in 1u64.. {
        match reader
            .read_entry()
            .map_err(|error| refuse(error.to_string()))?
        {
            Entry::End => break,
            Entry::Configuration(proof) => {
                let result = cluster.add_configuration(&proof);
                result.map_err(|error| refuse(error.to_string()))?;
            }
            Entry::Equivocation(equivocation) if equivocation.is_valid(cluster) => {
                equivocations.insert((equivocation.first.body.view, equivocation.first.signer));
            }
            Entry::Equivocation(_) => {
                return Err(refuse(format!(
                    "entry {number} is not two conflicting orders that one primary signed"
                )));
            }
            _ => {
                return Err(refuse(format!(
                    "entry {number} is not evidence; is it a --log?"
                )));
            }
        }
    }
    Ok(equivocations.into_iter().collect())
}
