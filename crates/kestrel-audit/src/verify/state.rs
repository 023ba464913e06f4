//! The state file, from which a verification continues with the next logs of a series.
//!
//! It is [`MAGIC`], an encoded [`StateHeader`], the engine's snapshot, and a digest of those two. The digest detects
//! damage, not forgery: the file is the verifier's own.

use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;

use kestrel_protocol::checkpoint::compute_chunk_digest;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use serde::{Deserialize, Serialize};

use super::HistoryStart;
use crate::error::{AuditError, Result};
use crate::input_file::InputFile;
use crate::output_file::OutputFile;
use crate::replay::Replayer;

/// The last byte is the format version.
const MAGIC: &[u8; 21] = b"kestrel audit state\n\x01";

/// What all verifications so far have found.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct StateHeader {
    pub start: HistoryStart,
    pub invalid_envelope_count: u64,
}

/// Returns `None` if `path` does not exist.
pub(super) fn read_state(
    cluster: &Arc<Cluster>,
    path: &Path,
) -> Result<Option<(StateHeader, Replayer)>> {
    let refuse = |reason: &dyn ToString| {
        AuditError::from_invalid_file("state file", path, reason.to_string())
    };
    let mut file = match InputFile::open(path) {
        Err(AuditError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
            return Ok(None);
        }
        result => result?,
    };
    let mut magic = [0; MAGIC.len()];
    if file.read_exact(&mut magic).is_err() || magic != *MAGIC {
        return Err(refuse(
            &"it is not a state file of format version 1, and is left as it is",
        ));
    }

    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)
        .map_err(AuditError::wrap_io("read", path))?;
    let (mut content, _) = bytes
        .split_last_chunk()
        .filter(|(content, digest)| compute_chunk_digest(content).0 == **digest)
        .ok_or_else(|| refuse(&"it is damaged; remove it, and verify all logs again"))?;

    let header = codec::decode_prefix(&mut content).map_err(|error| refuse(&error))?;
    let replayer = Replayer::create(cluster, Some(content)).map_err(|error| refuse(&error))?;
    Ok(Some((header, replayer)))
}

pub(super) fn write_state(
    mut file: OutputFile,
    header: StateHeader,
    replayer: &Replayer,
) -> Result<()> {
    let mut content = codec::encode(&header);
    replayer.engine.write_snapshot(&mut content);
    file.write_bytes(MAGIC)?;
    file.write_bytes(&content)?;
    file.write_bytes(&compute_chunk_digest(&content).0)?;
    file.finish()
}
