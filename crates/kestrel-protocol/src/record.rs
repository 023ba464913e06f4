//! The records of the write-ahead log, and the state that they add up to.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::batch::{Batch, HistoryPoint};
use crate::cluster::Cluster;
use crate::crypto::Digest;
use crate::ids::View;
use crate::message::consensus::{
    Certificate, CommitProof, Rank, Report, Statement, TimeoutCertificate, Vote,
};

/// One atomic step. After a crash, the log holds a prefix of the appended records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Replaces the whole state. Each log segment begins with one, so that earlier segments can be dropped.
    State(Box<DurableState>),
    /// Stores a batch without endorsing it. Stored batches form a tree.
    Batch(Arc<Batch>),
    /// Extends the voted chain by one stored batch (rule O3).
    Voted { batch_digest: Digest },
    /// Accepts a certificate. One of a later view, or one that conflicts with the voted chain, also switches that
    /// chain to its history (rules V5 and O7).
    Certificate(Certificate),
    /// Marks a stored history as final.
    Committed(CommitProof),
    /// Enters the view after the one that timed out (rule V2).
    View(TimeoutCertificate),
    /// Confirms a start history, which is stored beside the voted chain (rule V4).
    Confirmed(Statement),
    /// Sets or lifts the fence (rules R2 and R3).
    Fenced(bool),
}

/// Everything that a replica has promised. The live replica and recovery both derive it with [`Self::apply`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurableState {
    pub timeout_certificate: Option<TimeoutCertificate>,
    pub report: Report,
    /// The end of the voted chain: the certificate's history, extended by the report's batches.
    pub tip: HistoryPoint,
    /// The latest vote outside the voted chain: a confirm vote, or the end of a chain that the replica has left (rule O7).
    pub confirmed: Option<Statement>,
    pub is_fenced: bool,
}

impl DurableState {
    /// Returns the state of a new data directory. Only `init` creates one that is not fenced.
    pub fn new(cluster: &Cluster, is_fenced: bool) -> Self {
        let report = Report {
            certificate: Certificate::from_genesis(cluster),
            batch_digests: Vec::new(),
        };
        Self {
            timeout_certificate: None,
            report,
            tip: cluster.get_genesis_point(),
            confirmed: None,
            is_fenced,
        }
    }

    pub fn get_view(&self) -> View {
        self.timeout_certificate
            .as_ref()
            .map_or(View(0), |certificate| certificate.body.0.next())
    }

    /// Returns the statement of the highest certificate.
    pub fn get_certified(&self) -> &Statement {
        &self.report.certificate.body.0
    }

    /// Returns the highest rank at which this replica may have voted. It never decreases.
    pub fn get_vote_mark(&self) -> Rank {
        let tip_rank = Rank {
            view: self.get_certified().view,
            sequence: self.tip.sequence,
        };
        self.confirmed
            .map_or(tip_rank, |confirmed| confirmed.get_rank().max(tip_rank))
    }

    /// Returns whether `point` is the certified history, or one of the voted chain after it.
    pub fn has_voted_for(&self, point: HistoryPoint) -> bool {
        self.report.iter_points().any(|voted| voted == point)
    }

    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::State(state) => *self = (**state).clone(),
            Record::Batch(_) | Record::Committed(_) => {}
            Record::Voted { batch_digest } => {
                self.tip = self.tip.extend(batch_digest);
                self.report.batch_digests.push(*batch_digest);
            }
            Record::Certificate(certificate) => self.apply_certificate(certificate),
            Record::View(certificate) => self.timeout_certificate = Some(certificate.clone()),
            Record::Confirmed(statement) => self.confirmed = Some(*statement),
            Record::Fenced(is_fenced) => self.is_fenced = *is_fenced,
        }
    }

    fn apply_certificate(&mut self, certificate: &Certificate) {
        let certified = &certificate.body.0;
        // Rule O7: no request can complete on a chain that conflicts with a certificate of its view.
        let held = self.get_certified();
        if certified.view == held.view
            && (held.point.sequence.next()..self.tip.sequence).contains(&certified.point.sequence)
            && !self.has_voted_for(certified.point)
        {
            let last_vote = Vote::new(certified.view, self.tip).0;
            if last_vote.get_rank() == self.get_vote_mark() {
                self.confirmed = Some(last_vote);
            }
            self.tip = certified.point;
        }

        // Rule V5: otherwise it switches once per view. Votes past a later certificate of the same view may have
        // completed requests on the fast path.
        if certified.view > self.get_certified().view
            || certified.point.sequence >= self.tip.sequence
        {
            self.tip = certified.point;
        }
        let uncertified_count = self
            .tip
            .sequence
            .0
            .saturating_sub(certified.point.sequence.0) as usize;
        let digests = &mut self.report.batch_digests;
        digests.drain(..digests.len().saturating_sub(uncertified_count));
        self.report.certificate = certificate.clone();
    }
}
