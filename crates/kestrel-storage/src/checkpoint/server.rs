//! Reads checkpoint chunks for the peers that fetch them.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_protocol::checkpoint::Manifest;
use kestrel_protocol::ids::{ReplicaId, Sequence};

use crate::error::Result;
use crate::store::{File, Store};

/// A checkpoint stays open for this long after a peer's last chunk request. It is many chunk timeouts.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The checkpoint that one peer is fetching. The open file outlives its removal, so a transfer that takes longer than
/// the checkpoint interval still ends.
struct ServedCheckpoint {
    file: File,
    manifest: Manifest,
    requested_at: Duration,
}

pub(crate) struct ChunkServer {
    /// Where a checkpoint is looked for, in order.
    directories: &'static [&'static str],
    checkpoints: BTreeMap<ReplicaId, ServedCheckpoint>,
}

impl ChunkServer {
    pub fn new(directories: &'static [&'static str]) -> Self {
        Self {
            directories,
            checkpoints: BTreeMap::new(),
        }
    }

    pub fn close_idle_files(&mut self, now: Duration) {
        self.checkpoints
            .retain(|_, served| now < served.requested_at + TRANSFER_IDLE_TIMEOUT);
    }

    pub fn is_served(&self, sequence: Sequence) -> bool {
        self.checkpoints
            .values()
            .any(|served| served.manifest.point.sequence == sequence)
    }

    /// Returns a verified chunk, or no bytes if `index` is out of range. Damage to one chunk leaves the others readable.
    pub fn read_chunk(
        &mut self,
        store: &Store,
        now: Duration,
        peer: ReplicaId,
        sequence: Sequence,
        index: u32,
    ) -> Result<Vec<u8>> {
        let (file, manifest) = match self.checkpoints.remove(&peer) {
            Some(served) if served.manifest.point.sequence == sequence => {
                (served.file, served.manifest)
            }
            _ => (self.directories.iter())
                .map(|directory| store.open_checkpoint(directory, sequence))
                .reduce(|first, next| first.or(next))
                .expect("a server has a directory")?,
        };
        let result = store.read_chunk(&file, &manifest, index);

        let served = ServedCheckpoint {
            file,
            manifest,
            requested_at: now,
        };
        self.checkpoints.insert(peer, served);
        result
    }
}
