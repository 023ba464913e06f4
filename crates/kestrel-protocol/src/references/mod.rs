//! Proposals that name envelopes instead of carrying them (rule O11).
//!
//! A relay or a busy client sends each backup a copy of its envelopes, so that the primary need not send them `n - 1`
//! times. This is a compression of the link between two replicas: the node sends and receives only whole proposals.

mod assembler;
mod cache;
mod compactor;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::assembler::ProposalAssembler;
pub use self::cache::{CopyCache, EnvelopeCopy};
pub use self::compactor::ProposalCompactor;
use crate::batch::BatchKind;
use crate::client::ReplicaSet;
use crate::cluster::Cluster;
use crate::codec;
use crate::crypto::{Digest, Mac};
use crate::envelope::{Envelope, Submission};
use crate::ids::{ClientId, ReplicaId, Timestamp, View};
use crate::message::client::{SubmitHints, ToReplica};
use crate::message::consensus::ProposalHeader;
use crate::signed::Signed;
use crate::trace::Trace;

/// A write of fewer bytes of envelopes is not worth a further packet to each backup.
pub const COPIED_BYTES_MIN: usize = 1 << 10;

/// Entries, and traces, of one [`CompactProposal`]. An entry is over 20 times as large in memory as on the link, and each
/// poll of the assembler visits it. A batch of the default `batch_bytes_max` holds fewer, and a larger one is sent whole.
const ENTRY_COUNT_MAX: usize = 4096;

/// Names a copy at one backup. Two envelopes can share a reference, which the digest of the batch reveals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnvelopeReference {
    client: ClientId,
    mac_prefix: [u8; 4],
}

impl EnvelopeReference {
    /// `mac` is the envelope's MAC for that backup.
    pub fn new(envelope: &Envelope, mac: &Mac) -> Self {
        Self {
            client: envelope.get_client(),
            mac_prefix: *mac.0.first_chunk().expect("a MAC has 16 bytes"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProposalEntry {
    Reference(EnvelopeReference),
    Inline(Envelope, Mac),
}

/// A [`crate::message::peer::Proposal`] with at least one reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactProposal {
    pub header: Signed<ProposalHeader>,
    pub timestamp: Timestamp,
    pub kind: BatchKind,
    #[serde(deserialize_with = "codec::deserialize_bounded::<_, _, ENTRY_COUNT_MAX>")]
    pub entries: Vec<ProposalEntry>,
    #[serde(deserialize_with = "codec::deserialize_bounded::<_, _, ENTRY_COUNT_MAX>")]
    pub traces: Vec<(ClientId, Trace)>,
}

/// Asks the primary for a whole proposal, and names the firms whose copies were late or wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingCopies {
    pub batch_digest: Digest,
    pub firms: ReplicaSet,
}

/// Passes `send_message` the submission for each of `recipients` and, if `hints.is_copied` and the primary is one of
/// them, a copy for each backup.
pub fn distribute_submission(
    view: View,
    hints: SubmitHints,
    submission: Submission,
    recipients: ReplicaSet,
    cluster: &Cluster,
    mut send_message: impl FnMut(ReplicaId, &ToReplica),
) {
    let primary = cluster.get_primary(view);
    if hints.is_copied && recipients.contains(primary) {
        for (backup, &mac) in cluster.iter_replicas().zip(&submission.macs) {
            if backup != primary {
                let envelope = submission.envelope.clone();
                send_message(backup, &ToReplica::Copy { envelope, mac });
            }
        }
    }

    let message = ToReplica::Submit {
        view,
        hints,
        submission,
    };
    for replica in cluster
        .iter_replicas()
        .filter(|replica| recipients.contains(*replica))
    {
        send_message(replica, &message);
    }
}
