//! Batches and the hash chain that they form.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::crypto::{Digest, Domain};
use crate::envelope::Envelope;
use crate::ids::{Epoch, RulesVersion, Sequence, Timestamp, View};
use crate::message::consensus::CommitProof;
use crate::message::peer::HISTORY_BYTES_TARGET;

/// Upper bound of the encoded size of a batch without its envelopes.
pub const BATCH_OVERHEAD_BYTES: usize = 72;
/// Upper bound of the batches in one new [`FinalRun`]. Some correct replica holds a commit proof within two
/// speculation windows of any final batch (rule O6), and this exceeds two windows of the largest size.
pub const RUN_BYTES_MAX: usize = 34 << 20;
/// Upper bound of the batch count of one new [`FinalRun`].
pub const RUN_BATCH_COUNT_MAX: usize = HISTORY_BYTES_TARGET / BATCH_OVERHEAD_BYTES;

/// Returns whether a run of `batches` fits into one answer to a peer.
pub fn is_within_run_limits<'a>(batches: impl IntoIterator<Item = &'a Arc<Batch>>) -> bool {
    let mut byte_count = 0;
    batches.into_iter().enumerate().all(|(index, batch)| {
        byte_count += batch.get_size();
        index < RUN_BATCH_COUNT_MAX && byte_count <= RUN_BYTES_MAX
    })
}

/// Names one history: the batches 1 to `sequence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HistoryPoint {
    pub sequence: Sequence,
    pub digest: Digest,
}

impl HistoryPoint {
    /// Returns this history followed by the batch with `batch_digest` (rule O1).
    #[must_use]
    pub fn extend(&self, batch_digest: &Digest) -> Self {
        let sequence = self.sequence.next();
        let parts: [&[u8]; 3] = [&self.digest.0, &batch_digest.0, &sequence.0.to_le_bytes()];
        Self {
            sequence,
            digest: Digest::from_parts(Domain::History, &parts),
        }
    }
}

/// What a batch is for. The order of the variants is part of the stored formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchKind {
    /// Requests under [`RulesVersion::INITIAL`]. Such a batch is adopted from a stored history, and never proposed.
    InitialRequests,
    /// The empty batch that ends the start history of a view (rule V4). It keeps the rules of its parent.
    ViewStart(View),
    /// Requests under the given rules. The first batch of a higher version switches the state to it (rule O9).
    Requests(RulesVersion),
    /// One of the two empty batches that announce a large step of time (rule F4). It keeps the timestamp and the rules
    /// of its parent. Its certificate shows that a quorum has compared `time` with their clocks.
    ClockCheck { time: Timestamp, is_second: bool },
    /// The empty batch with which a salvage ends a history that may have been longer. It is never proposed. It keeps the
    /// timestamp of its parent, and switches the state to the given rules.
    Recovery(RulesVersion),
}

/// What the replicated state keeps of one [`BatchKind::Recovery`] batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPoint {
    /// The sequence of that batch. A lost history may have used it, and the later ones.
    pub sequence: Sequence,
    /// The timestamp of the first proposed batch after it, or 0 before that. It tells two recoveries from one backup apart.
    pub resumed_at: Timestamp,
    /// Every session that is created later has a higher epoch, and every lost one has a lower.
    pub epoch_floor: Epoch,
}

impl RecoveryPoint {
    /// `epoch_floor` is a multiple of it, and so is the number of epochs that a surviving session skips. The remainder of
    /// its epoch therefore still counts its openings.
    pub const EPOCH_STRIDE: u32 = 1 << 22;
}

impl BatchKind {
    /// The kind of every proposed batch that may hold requests.
    pub const PROPOSED: Self = Self::Requests(RulesVersion::CURRENT);

    /// Returns the rules under which the batch's requests execute, or `None` if it keeps those of its parent.
    pub fn get_rules_version(self) -> Option<RulesVersion> {
        match self {
            Self::InitialRequests => Some(RulesVersion::INITIAL),
            Self::ViewStart(_) | Self::ClockCheck { .. } => None,
            Self::Requests(version) | Self::Recovery(version) => Some(version),
        }
    }
}

/// The encoded fields of a [`Batch`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchContent {
    pub parent: HistoryPoint,
    pub timestamp: Timestamp,
    pub kind: BatchKind,
    pub envelopes: Vec<Envelope>,
}

/// A batch with its digests, which are computed on construction and on decoding.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "BatchContent")]
pub struct Batch {
    content: BatchContent,
    digest: Digest,
    point: HistoryPoint,
    size: usize,
}

impl Serialize for Batch {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.content.serialize(serializer)
    }
}

impl From<BatchContent> for Batch {
    fn from(content: BatchContent) -> Self {
        let mut input = Vec::with_capacity(96 * content.envelopes.len() + 32);
        crate::codec::encode_into(&(content.timestamp, content.kind), &mut input);
        for envelope in &content.envelopes {
            input.extend_from_slice(&envelope.get_digest().0);
            input.extend_from_slice(&envelope.get_signature().0);
        }
        let digest = Digest::from_parts(Domain::Batch, &[&input]);
        let size = BATCH_OVERHEAD_BYTES
            + content
                .envelopes
                .iter()
                .map(Envelope::get_size)
                .sum::<usize>();
        Self {
            point: content.parent.extend(&digest),
            content,
            digest,
            size,
        }
    }
}

impl std::ops::Deref for Batch {
    type Target = BatchContent;

    fn deref(&self) -> &BatchContent {
        &self.content
    }
}

impl Batch {
    /// Returns the digest of this batch alone.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns the history that ends with this batch.
    pub fn get_point(&self) -> HistoryPoint {
        self.point
    }

    pub fn get_sequence(&self) -> Sequence {
        self.point.sequence
    }

    /// Returns an upper bound of the encoded size.
    pub fn get_size(&self) -> usize {
        self.size
    }
}

/// Consecutive final batches, with a commit proof of the last. It is the unit of catch-up, archiving and audit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalRun {
    pub batches: Vec<Arc<Batch>>,
    pub proof: CommitProof,
}

impl FinalRun {
    /// Returns whether the batches form one chain that ends at the history that the proof names.
    pub fn is_chained(&self) -> bool {
        self.batches
            .last()
            .is_some_and(|last| last.get_point() == self.proof.body.0.point)
            && self
                .batches
                .is_sorted_by(|left, right| left.get_point() == right.parent)
    }

    pub fn is_valid(&self, cluster: &Cluster) -> bool {
        self.is_chained() && self.proof.is_valid(cluster)
    }

    pub fn get_last_sequence(&self) -> Sequence {
        self.proof.body.0.point.sequence
    }

    /// Returns an upper bound of the encoded size.
    pub fn get_size(&self) -> usize {
        96 + 68 * self.proof.signatures.len()
            + self
                .batches
                .iter()
                .map(|batch| batch.get_size())
                .sum::<usize>()
    }
}
