//! The verification of an assembled quorum, which a driver runs while other threads use the node.

use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::message::consensus::{Certificate, CommitProof};

/// Statements that a quorum has sent on its links. Their signatures are not verified.
#[derive(Debug)]
pub enum QuorumCheck {
    Votes(Certificate),
    LocalCommits(CommitProof),
}

/// Only [`QuorumCheck::verify_signatures`] creates one.
#[derive(Debug)]
pub struct QuorumVerdict {
    pub(crate) quorum: QuorumCheck,
    pub(crate) invalid_signers: ReplicaSet,
}

impl QuorumCheck {
    pub fn verify_signatures(self, identity: &Identity) -> QuorumVerdict {
        let invalid_signers = match &self {
            Self::Votes(quorum) => quorum.find_invalid_signers(&identity.cluster, identity.id),
            Self::LocalCommits(quorum) => {
                quorum.find_invalid_signers(&identity.cluster, identity.id)
            }
        };
        QuorumVerdict {
            quorum: self,
            invalid_signers,
        }
    }
}
