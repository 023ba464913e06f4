//! Stored proofs of equivocation, one file per view.

use kestrel_protocol::message::consensus::Equivocation;

use crate::container::Stored;
use crate::error::Result;
use crate::store::{EVIDENCE_DIRECTORY, Store, format_path};

const EVIDENCE_EXTENSION: &str = "equivocation";
/// Files per accused replica. One proves the fault, and the limit keeps a liar from filling the disk.
const EVIDENCE_COUNT_MAX: usize = 64;

impl Stored for Equivocation {
    const MAGIC: &'static [u8; 8] = b"KSTLEQUI";
}

impl Store {
    /// Stores `evidence`, unless its view has some already or its primary has reached the limit.
    pub fn write_evidence(&self, evidence: &Equivocation) -> Result<()> {
        let views = self.list_numbers(EVIDENCE_DIRECTORY, EVIDENCE_EXTENSION)?;
        let (view, replica_count) = (
            evidence.first.body.view.0,
            self.cluster.get_replica_count() as u64,
        );
        let stored_count = views
            .iter()
            .filter(|other| *other % replica_count == view % replica_count)
            .count();
        if views.contains(&view) || stored_count >= EVIDENCE_COUNT_MAX {
            return Ok(());
        }
        let path = format_path(EVIDENCE_DIRECTORY, view, EVIDENCE_EXTENSION);
        self.write_atomically(&path, &self.encode_container(evidence))
    }

    /// Returns the stored evidence in order of view. The replica may be running.
    pub fn read_evidence(&self) -> Result<Vec<Equivocation>> {
        let views = self
            .list_numbers(EVIDENCE_DIRECTORY, EVIDENCE_EXTENSION)?
            .into_iter();
        self.load_configurations()?;
        views
            .map(|view| {
                self.read_container_file(&format_path(EVIDENCE_DIRECTORY, view, EVIDENCE_EXTENSION))
            })
            .collect()
    }
}
