//! Selects the certificate and the voted batches after the final history.
//!
//! A request that completed on the commit path is covered by a certificate. One that completed on the fast path is in a
//! batch that every correct replica stored, so no correct replica holds another batch in its place. At a fork, a branch
//! that `f + 1` replicas hold therefore rules the others out. With fewer, the lie cannot be told from the truth.

use std::sync::Arc;

use kestrel_engine::Engine;
use kestrel_protocol::batch::{BATCH_OVERHEAD_BYTES, Batch, BatchContent, BatchKind, HistoryPoint};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::envelope::ENVELOPE_BYTES_MAX;
use kestrel_protocol::ids::{RulesVersion, Timestamp, View};
use kestrel_protocol::message::consensus::{Certificate, Report};
use kestrel_protocol::state_machine::{NoEvents, StateMachine};

use super::format::{Holders, Trust};
use super::history::{HeldBatch, MergedHistory};
use super::report::PossibleLoss;

/// The history after the final one that a recovered replica reports.
pub(super) struct Chain {
    pub report: Report,
    pub tip: HistoryPoint,
    /// From the final history to `tip`.
    pub batches: Vec<Arc<Batch>>,
    pub losses: Vec<PossibleLoss>,
}

impl Chain {
    /// Returns the chain through `certificate`, if the batches between it and the final history are held.
    pub fn from_certificate(
        history: &mut MergedHistory<'_>,
        certificate: &Certificate,
    ) -> Option<Self> {
        let certified = certificate.body.0.point;
        let final_point = history.final_point;
        let mut chain = Self {
            report: Report {
                certificate: certificate.clone(),
                batch_digests: Vec::new(),
            },
            tip: final_point,
            batches: Vec::new(),
            losses: Vec::new(),
        };

        if certified.sequence > final_point.sequence {
            chain.batches = history.find_batches_before(certified);
            chain.tip = certified;
            (chain.batches.first()?.parent == final_point).then_some(chain)
        } else {
            let links = history
                .final_links
                .iter()
                .skip_while(|link| link.parent != certified);
            chain.report.batch_digests = links.map(|link| link.batch_digest).collect();
            (certified == final_point || !chain.report.batch_digests.is_empty()).then_some(chain)
        }
    }

    /// Returns the chain through the highest usable certificate. One of a view before the last commit proof's is not
    /// usable, because an abandoned certificate of a later view could outrank it.
    pub fn select_certified(cluster: &Cluster, history: &mut MergedHistory<'_>) -> Option<Self> {
        let final_view = history
            .final_statement
            .map_or(View(0), |statement| statement.view);
        let mut certificates: Vec<_> = history.certificates.values().rev().cloned().collect();
        certificates.push(Certificate::from_genesis(cluster));

        (certificates.iter())
            .filter(|certificate| certificate.body.0.view >= final_view)
            .find_map(|certificate| Self::from_certificate(history, certificate))
    }

    /// Rule R5: marks the end of the recovered history.
    pub fn append_recovery_batch(&mut self, timestamp: Timestamp) {
        let batch = Batch::from(BatchContent {
            parent: self.tip,
            timestamp,
            kind: BatchKind::Recovery(RulesVersion::CURRENT),
            envelopes: Vec::new(),
        });
        self.push_batch(Arc::new(batch));
    }

    fn push_batch(&mut self, batch: Arc<Batch>) {
        self.report.batch_digests.push(batch.get_digest());
        self.tip = batch.get_point();
        self.batches.push(batch);
    }

    pub fn contains(&self, point: HistoryPoint) -> bool {
        self.batches.iter().any(|batch| batch.get_point() == point)
    }
}

/// Extends a chain by the batches that have no certificate.
pub(super) struct TailSelection<'a, S> {
    pub cluster: &'a Cluster,
    pub trust: Trust,
    pub now: Timestamp,
    /// The highest view that any replica can have entered.
    pub highest_view: View,
    /// The final engine, at the tip of the chain.
    pub engine: &'a mut Engine<S>,
}

impl<S: StateMachine> TailSelection<'_, S> {
    pub fn extend_chain(&mut self, chain: &mut Chain, history: &mut MergedHistory<'_>) {
        add_holders_to_parents(history);
        let limits = self.cluster.get_limits();
        let mut byte_count = 0;
        let mut unvouched = None;
        while (chain.report.batch_digests.len() as u64) < limits.speculation_window
            && byte_count < limits.speculation_bytes_max
            && let Some((batch, holders)) = self.select_next_batch(chain, history)
        {
            if !self.trust.is_vouched(holders) {
                unvouched.get_or_insert((batch.get_sequence(), holders));
            }
            byte_count += batch.get_size();
            self.engine.execute(&batch, &mut NoEvents);
            chain.push_batch(batch);
        }

        if let Some((first, holders)) = unvouched {
            chain.losses.push(PossibleLoss::UnvouchedBatches {
                first,
                last: chain.tip.sequence,
                holders: holders.to_ids(),
            });
        }
    }

    /// Returns the best successor of the chain's tip, and the replicas that hold it intact.
    fn select_next_batch(
        &self,
        chain: &mut Chain,
        history: &mut MergedHistory<'_>,
    ) -> Option<(Arc<Batch>, Holders)> {
        let sequence = chain.tip.sequence.next();
        let parent = chain.tip;

        history.restore_batch(sequence, |batch| {
            batch.parent == parent && self.could_be_proposed(batch)
        });

        let mut candidates: Vec<&HeldBatch> = (history.iter_batches_at(sequence))
            .filter(|held| {
                held.batch.parent == parent && !is_unused_view_start(history, &held.batch)
            })
            .collect();
        candidates.sort_by_key(|held| {
            let is_vouched = self.trust.is_vouched(held.intact_holders);
            (
                is_vouched,
                held.holders.get_count(),
                held.intact_holders.get_count(),
            )
        });
        let mut candidates = candidates.into_iter().rev().filter(|held| {
            self.trust.is_vouched(held.intact_holders) || self.could_be_proposed(&held.batch)
        });

        let selected = candidates.next()?;
        if !self.trust.is_vouched(selected.intact_holders)
            && let Some(other) = candidates.find(|held| held.intact_holders.get_count() > 0)
        {
            chain.losses.push(PossibleLoss::Fork {
                sequence,
                selected_holders: selected.holders.to_ids(),
                other_holders: other.intact_holders.to_ids(),
            });
        }
        Some((Arc::clone(&selected.batch), selected.intact_holders))
    }

    /// Returns whether a correct replica could have voted for `batch`. A lying replica can therefore add no more than a
    /// primary could: requests that their clients have signed.
    fn could_be_proposed(&self, batch: &Batch) -> bool {
        let limits = self.cluster.get_limits();
        let is_kind_valid = match batch.kind {
            BatchKind::ViewStart(view) => view <= self.highest_view && batch.envelopes.is_empty(),
            BatchKind::Recovery(version) => {
                version == RulesVersion::CURRENT && batch.envelopes.is_empty()
            }
            BatchKind::ClockCheck { .. } => batch.envelopes.is_empty(),
            BatchKind::InitialRequests => {
                self.engine.get_configuration().rules_version == RulesVersion::INITIAL
            }
            BatchKind::Requests(version) => {
                let version_min = self.engine.get_configuration().rules_version;
                (version_min.max(RulesVersion::V2)..=RulesVersion::CURRENT).contains(&version)
            }
        };
        let timestamp_max = Timestamp(self.now.0.saturating_add(limits.clock_skew_max_us));
        if !is_kind_valid
            || !(self.engine.get_timestamp()..=timestamp_max).contains(&batch.timestamp)
            || batch.get_size() > limits.batch_bytes_max + BATCH_OVERHEAD_BYTES
        {
            return false;
        }

        batch.envelopes.iter().all(|envelope| {
            let is_signed_by = |key| {
                self.cluster
                    .verifier
                    .verify_all(&[envelope.get_signature_check(self.cluster, &key)])
            };
            // Rule M7: the engine holds a firm's new key from its approval, before that key is in force.
            let client = envelope.get_client();
            let number = self.engine.get_configuration().started_number;
            let keys = [
                self.cluster.find_firm_key(client, number),
                self.engine.get_client_key(client),
            ];
            envelope.get_size() <= ENVELOPE_BYTES_MAX
                && keys.into_iter().flatten().any(is_signed_by)
        })
    }
}

/// Returns whether `batch` ends the start history of a view, or a recovered history, that no held batch continues.
pub(super) fn is_unused_view_start(history: &MergedHistory<'_>, batch: &Batch) -> bool {
    let mut children = (history.iter_batches_at(batch.get_sequence().next()))
        .filter(|held| held.batch.parent == batch.get_point());
    match batch.kind {
        BatchKind::ViewStart(_) => children.next().is_none(),
        BatchKind::Recovery(_) => !children.any(|held| {
            matches!(held.batch.kind, BatchKind::ViewStart(_))
                && held.batch.timestamp == batch.timestamp
        }),
        _ => false,
    }
}

/// A replica that holds a batch also vouches for its ancestors, because its digest covers them.
fn add_holders_to_parents(history: &mut MergedHistory<'_>) {
    let points: Vec<_> = history.batches.keys().rev().copied().collect();
    for point in points {
        let HeldBatch {
            batch,
            intact_holders,
            holders,
        } = &history.batches[&point];
        let (parent, intact_holders, holders) = (batch.parent, *intact_holders, *holders);
        if let Some(parent) = history.batches.get_mut(&parent) {
            parent.intact_holders.extend(intact_holders);
            parent.holders.extend(holders);
        }
    }
}
