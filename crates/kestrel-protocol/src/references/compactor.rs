//! The primary's side: replaces the envelopes that one backup has copies of by references.

use std::collections::VecDeque;
use std::time::Duration;

use super::{CompactProposal, ENTRY_COUNT_MAX, EnvelopeReference, MissingCopies, ProposalEntry};
use crate::client::ReplicaSet;
use crate::cluster::REPLICA_COUNT_MAX;
use crate::ids::ReplicaId;
use crate::message::peer::{PeerMessage, Proposal};
use crate::token_bucket::TokenBucket;

/// Proposals that can be sent again. A backup fetches an older one (rule O8).
const RECENT_COUNT_MAX: usize = 64;
/// A firm's envelopes are sent inline while it has missed more than ten proposals per second, after a burst of ten.
const MISS_COST: Duration = Duration::from_millis(100);
const MISS_BURST: Duration = Duration::from_secs(1);

/// The state of the link to one backup.
#[derive(Default)]
pub struct ProposalCompactor {
    recent: VecDeque<Proposal>,
    /// Indexed by firm.
    miss_budgets: [TokenBucket; REPLICA_COUNT_MAX],
}

impl ProposalCompactor {
    /// Returns the message to send for `proposal`.
    pub fn compact_proposal(&mut self, proposal: Proposal, now: Duration) -> PeerMessage {
        let budgets = (0..).map(ReplicaId).zip(&self.miss_budgets);
        let reliable_firms: ReplicaSet = budgets
            .filter(|(_, budget)| budget.get_debt(now) < MISS_BURST)
            .map(|(firm, _)| firm)
            .collect();
        let is_referenced =
            |firm: &Option<ReplicaId>| firm.is_some_and(|firm| reliable_firms.contains(firm));
        if proposal.batch.envelopes.len() > ENTRY_COUNT_MAX
            || !proposal.local.copying_firms.iter().any(is_referenced)
        {
            return PeerMessage::Proposal(proposal);
        }

        let envelopes = proposal.batch.envelopes.iter().zip(&proposal.macs);
        let entries =
            envelopes
                .zip(&*proposal.local.copying_firms)
                .map(|((envelope, mac), firm)| {
                    if is_referenced(firm) {
                        ProposalEntry::Reference(EnvelopeReference::new(envelope, mac))
                    } else {
                        ProposalEntry::Inline(envelope.clone(), *mac)
                    }
                });
        let compact = CompactProposal {
            header: proposal.header,
            timestamp: proposal.batch.timestamp,
            kind: proposal.batch.kind,
            entries: entries.collect(),
            traces: proposal.traces.clone(),
        };

        if self.recent.len() == RECENT_COUNT_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back(proposal);
        PeerMessage::CompactProposal(compact)
    }

    /// Charges the named firms, and returns the proposal to send whole. Each is returned at most once.
    pub fn handle_missing_copies(
        &mut self,
        missing: MissingCopies,
        now: Duration,
    ) -> Option<Proposal> {
        for (firm, budget) in (0..).map(ReplicaId).zip(&mut self.miss_budgets) {
            if missing.firms.contains(firm) {
                budget.charge(now, MISS_COST);
            }
        }
        let mut recent = self.recent.iter();
        let index = recent
            .rposition(|proposal| proposal.header.body.batch_digest == missing.batch_digest)?;
        self.recent.remove(index)
    }
}
