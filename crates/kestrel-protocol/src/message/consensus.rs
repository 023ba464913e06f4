//! The signed statements of ordering and of the view change.

use serde::{Deserialize, Serialize};

use crate::batch::HistoryPoint;
use crate::cluster::Cluster;
use crate::crypto::{Digest, Domain};
use crate::ids::{ClientId, Sequence, View};
use crate::signed::{Quorum, Signable, Signed};

/// Orders certificates and votes, view first (rule O4).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    pub view: View,
    pub sequence: Sequence,
}

/// The content of a vote or a local commit. It endorses the whole history `point`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    pub view: View,
    pub point: HistoryPoint,
    /// In a local commit, [`compute_results_digest`] of the last batch. A vote covers the header alone, and holds
    /// zeros here, except one that release 0.1.0 signed.
    pub results_digest: Digest,
}

impl Statement {
    pub fn get_rank(&self) -> Rank {
        Rank {
            view: self.view,
            sequence: self.point.sequence,
        }
    }
}

/// Returns the digest of one batch's results, from the digest of each client's reply body in client order.
pub fn compute_results_digest(reply_digests: &[(ClientId, Digest)]) -> Digest {
    Digest::from_value(Domain::Results, reply_digests)
}

/// The primary's proposal of one batch. It is never counted as a vote (rule O2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposalHeader {
    pub view: View,
    pub parent: HistoryPoint,
    pub batch_digest: Digest,
}

impl ProposalHeader {
    pub fn compute_point(&self) -> HistoryPoint {
        self.parent.extend(&self.batch_digest)
    }

    /// Returns whether the two proposals are of one view and name different histories of the same length.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let other_points = [other.parent, other.compute_point()];
        let differs = |point: &HistoryPoint| {
            other_points
                .iter()
                .any(|other| other.sequence == point.sequence && other != point)
        };
        self.view == other.view && [self.parent, self.compute_point()].iter().any(differs)
    }
}

/// Two conflicting proposals of one primary. Anyone can check it with the public keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Equivocation {
    pub first: Signed<ProposalHeader>,
    pub second: Signed<ProposalHeader>,
}

impl Equivocation {
    pub fn is_valid(&self, cluster: &Cluster) -> bool {
        let primary = cluster.get_primary(self.first.body.view);
        self.first.body.conflicts_with(&self.second.body)
            && [self.first, self.second]
                .iter()
                .all(|header| header.signer == primary && header.is_valid(cluster))
    }
}

/// States that the signer endorses the history in this view. It may not be durable at the signer yet (rule O3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote(pub Statement);

impl Vote {
    pub fn new(view: View, point: HistoryPoint) -> Self {
        Self(Statement {
            view,
            point,
            results_digest: Digest::default(),
        })
    }
}

/// States that the signer's vote for the history is durable. It paces the primary, and exposes an old disk (rule R2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub view: View,
    pub point: HistoryPoint,
}

impl Stored {
    pub fn get_rank(&self) -> Rank {
        Rank {
            view: self.view,
            sequence: self.point.sequence,
        }
    }
}

/// States that the signer durably holds a certificate of this view that covers the history (rule O4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalCommit(pub Statement);

/// States that the signer wants to leave this view (rule V1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeout(pub View);

pub type Certificate = Quorum<Vote>;
pub type CommitProof = Quorum<LocalCommit>;
pub type TimeoutCertificate = Quorum<Timeout>;

impl TimeoutCertificate {
    /// Returns the certificate that opens the first view of configuration `number`, which is not 0. It has no
    /// signatures, because the proof of the configuration stands for them (rule M3).
    pub fn from_configuration(number: u64) -> Self {
        Self {
            body: Timeout(View(View::from_configuration(number).0.saturating_sub(1))),
            signatures: Vec::new(),
        }
    }

    /// Returns the view that the certificate opens.
    pub fn get_next_view(&self) -> View {
        self.body.0.next()
    }

    /// Returns whether the certificate is signed by a quorum, or opens the first view of a known configuration.
    pub fn is_proven(&self, cluster: &Cluster) -> bool {
        let number = self.get_next_view().get_configuration_number();
        if number == self.body.0.get_configuration_number() {
            self.is_valid(cluster)
        } else {
            self.signatures.is_empty() && number <= cluster.get_configuration_number()
        }
    }
}

impl Certificate {
    /// Returns the certificate of view 0 that every replica holds from the start. It has no signatures.
    pub fn from_genesis(cluster: &Cluster) -> Self {
        let point = cluster.get_genesis_point();
        let statement = Statement {
            view: View(0),
            point,
            results_digest: compute_results_digest(&[]),
        };
        Self {
            body: Vote(statement),
            signatures: Vec::new(),
        }
    }
}

/// A replica's highest certificate, and the batches that it voted for after it in that certificate's view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub certificate: Certificate,
    pub batch_digests: Vec<Digest>,
}

impl Report {
    /// Iterates over the histories that the report contains, from its certificate's to its longest.
    pub fn iter_points(&self) -> impl Iterator<Item = HistoryPoint> + '_ {
        let certified = self.certificate.body.0.point;
        let voted = self.batch_digests.iter().scan(certified, |point, digest| {
            *point = point.extend(digest);
            Some(*point)
        });
        std::iter::once(certified).chain(voted)
    }
}

/// A replica's report for the primary of `view` (rule V2).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewChange {
    pub view: View,
    pub report: Report,
}

/// The `2f + 1` reports from which every replica computes the start history (rule V3).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewView {
    pub timeout_certificate: TimeoutCertificate,
    /// In increasing order of replica id.
    pub view_changes: Vec<Signed<ViewChange>>,
}

impl Signable for ProposalHeader {
    const DOMAIN: Domain = Domain::ProposalHeader;

    fn get_view(&self) -> Option<View> {
        Some(self.view)
    }
}

impl Signable for Vote {
    const DOMAIN: Domain = Domain::Vote;

    fn get_view(&self) -> Option<View> {
        Some(self.0.view)
    }
}

impl Signable for Stored {
    const DOMAIN: Domain = Domain::Stored;

    fn get_view(&self) -> Option<View> {
        Some(self.view)
    }
}

impl Signable for LocalCommit {
    const DOMAIN: Domain = Domain::LocalCommit;

    fn get_view(&self) -> Option<View> {
        Some(self.0.view)
    }
}

impl Signable for Timeout {
    const DOMAIN: Domain = Domain::Timeout;

    fn get_view(&self) -> Option<View> {
        Some(self.0)
    }
}

impl Signable for ViewChange {
    const DOMAIN: Domain = Domain::ViewChange;

    fn get_view(&self) -> Option<View> {
        Some(self.view)
    }
}
