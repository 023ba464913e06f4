//! Speculative execution: checking a batch, storing and executing it, and voting for it (rules O3 and O6).

use std::sync::Arc;

use super::Replica;
use super::chain::PathError;
use super::timestamps::TimestampRule;
use crate::batch::{Batch, BatchKind, HistoryPoint};
use crate::crypto::Digest;
use crate::environment::{Environment, Recipient, Suspicion, Urgency};
use crate::ids::ClientId;
use crate::message::client::ToClient;
use crate::message::consensus::{Statement, Vote};
use crate::message::peer::PeerMessage;
use crate::record::Record;
use crate::state_machine::StateMachine;

/// What the local commit of a voted batch needs.
pub(super) struct CastVote {
    pub statement: Statement,
    pub reply_digests: Vec<(ClientId, Digest)>,
    pub receipt_clients: Vec<ClientId>,
}

enum Verdict {
    Valid,
    /// Too far from this replica's clock. The batch can still be adopted with a certificate.
    Untimely,
    Invalid,
}

impl<S: StateMachine> Replica<S> {
    /// Returns whether the voted chain may grow by a batch of `batch_bytes`.
    pub(super) fn can_vote(&self, batch_bytes: usize) -> bool {
        let limits = self.cluster.get_limits();
        let base = self
            .chain
            .get_final_point()
            .sequence
            .min(self.durable.get_certified().point.sequence);
        let speculative_bytes = self.chain.get_executed_bytes();
        self.is_voting()
            && self.is_active()
            && !self.current.is_halted
            && self.chain.get_executed_point() == self.durable.tip
            && self.durable.tip.sequence.0 - base.0 < limits.speculation_window
            && (speculative_bytes == 0
                || speculative_bytes + batch_bytes <= limits.speculation_bytes_max)
    }

    /// Returns the history of the first order past the voted chain.
    pub(super) fn find_next_order(&self) -> Option<HistoryPoint> {
        let mut later_orders = self
            .current
            .orders
            .range(self.durable.tip.sequence.next()..);
        later_orders
            .next()
            .map(|(_, received)| received.order.body.compute_point())
    }

    /// Extends the voted chain toward the pending certificate, and then along the primary's orders.
    pub(super) fn vote_on_held_batches(&mut self, environment: &mut dyn Environment) {
        // Voting for certified batches, rather than adopting them, gives their clients this replica's replies.
        if let Some(certified) = self
            .current
            .pending_certificate
            .as_ref()
            .map(|certificate| certificate.body.0.point)
            && self.can_vote(0)
            && let Ok(path) = self.chain.find_path(self.durable.tip, certified)
        {
            for batch in path {
                if !self.can_vote(batch.get_size()) {
                    return;
                }
                self.cast_vote(batch, environment);
            }
        }
        while self.can_vote(0)
            && let Some(ordered) = self.find_next_order()
        {
            let path = match self.chain.find_path(self.durable.tip, ordered) {
                Ok(path) => path,
                Err(PathError::Missing(_)) => return,
                Err(PathError::Conflicting) => {
                    return self.halt_view(Suspicion::InvalidProposal, environment);
                }
            };
            for batch in path {
                if !self.can_vote(batch.get_size()) || environment.is_congested() {
                    return;
                }
                match self.check_proposal(&batch) {
                    Verdict::Valid => self.cast_vote(batch, environment),
                    Verdict::Untimely => return,
                    Verdict::Invalid => {
                        return self.halt_view(Suspicion::InvalidProposal, environment);
                    }
                }
            }
        }
    }

    pub(super) fn create_timestamp_rule(&self, parent: &HistoryPoint) -> TimestampRule {
        TimestampRule {
            parent: self.chain.get_timestamp(parent),
            clock: self.now.wall,
            skew_max_us: self.cluster.get_limits().clock_skew_max_us,
        }
    }

    fn check_proposal(&self, batch: &Batch) -> Verdict {
        if batch.kind != BatchKind::PROPOSED {
            return Verdict::Invalid;
        }
        let rule = self.create_timestamp_rule(&batch.parent);
        if !rule.is_acceptable(batch.timestamp, batch.envelopes.is_empty()) {
            return Verdict::Untimely;
        }
        if self.authenticate_envelopes(batch) {
            Verdict::Valid
        } else {
            Verdict::Invalid
        }
    }

    /// Rule A2: each envelope needs a valid MAC for this replica or, failing that, a valid signature.
    fn authenticate_envelopes(&self, batch: &Batch) -> bool {
        let macs = self
            .current
            .orders
            .get(&batch.get_sequence())
            .map_or(&[][..], |received| &received.macs);
        let mut unauthenticated = Vec::new();
        for (index, envelope) in batch.envelopes.iter().enumerate() {
            let client = envelope.get_client();
            let keys = self.directory.get_entry(client);
            if keys
                .zip(macs.get(index))
                .is_none_or(|(keys, mac)| envelope.compute_mac(&keys.mac_key) != *mac)
            {
                let Some(key) = self.chain.get_engine().get_client_key(client) else {
                    return false;
                };
                unauthenticated.push((envelope, key));
            }
        }
        let checks: Vec<_> = unauthenticated
            .iter()
            .map(|(envelope, key)| envelope.get_signature_check(&self.cluster, key))
            .collect();
        checks.is_empty() || self.cluster.verifier.verify_all(&checks)
    }

    /// Writes `batch` while it executes. The vote and the replies leave once the write is durable.
    pub(super) fn cast_vote(&mut self, batch: Arc<Batch>, environment: &mut dyn Environment) {
        self.record_vote(&batch, environment);
        self.execute_voted_batch(batch, environment);
    }

    pub(super) fn record_vote(&mut self, batch: &Arc<Batch>, environment: &mut dyn Environment) {
        self.store_batch(batch, environment);
        self.append_record(
            Record::Voted {
                batch_digest: batch.get_digest(),
            },
            Urgency::Immediate,
            environment,
        );
    }

    pub(super) fn execute_voted_batch(
        &mut self,
        batch: Arc<Batch>,
        environment: &mut dyn Environment,
    ) {
        self.note_ordered_batch(&batch);
        self.current.pacing.voted_at = [self.current.pacing.voted_at[1], self.now.monotonic];
        let (replies, results_digest) = self.chain.execute(batch);
        let statement = Statement {
            view: self.get_view(),
            point: self.durable.tip,
            results_digest,
        };
        let vote = self.sign(Vote(statement));
        self.current.uncertified_votes.push_back(CastVote {
            statement,
            reply_digests: replies
                .iter()
                .map(|reply| (reply.client, reply.digest))
                .collect(),
            receipt_clients: replies
                .iter()
                .filter(|reply| reply.needs_receipt)
                .map(|reply| reply.client)
                .collect(),
        });
        let replies = replies.into_iter().map(|reply| {
            (
                reply.client,
                ToClient::Reply {
                    vote,
                    body: reply.body,
                },
            )
        });
        environment.send_to_clients(self.gate_on_promises(replies.collect()));
        environment.send_to_replicas(
            Recipient::All,
            self.gate_on_promises(PeerMessage::Vote(vote)),
        );
    }

    /// Appends a held batch to the log, unless it is there. The record that relies on it triggers the sync.
    pub(super) fn store_batch(&mut self, batch: &Arc<Batch>, environment: &mut dyn Environment) {
        if self.chain.mark_stored(batch) {
            self.append_record(
                Record::Batch(Arc::clone(batch)),
                Urgency::Deferred,
                environment,
            );
        }
    }
}
