//! The backup's side: rebuilds whole proposals from references, and asks for those that it cannot.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::{CompactProposal, CopyCache, MissingCopies, ProposalEntry};
use crate::batch::{Batch, BatchContent};
use crate::client::ReplicaSet;
use crate::directory::ClientDirectory;
use crate::ids::{ClientId, ReplicaId};
use crate::message::peer::Proposal;

/// Proposals that may wait, and for how long. Past either limit one is dropped, and the node fetches it (rule O8).
const PENDING_COUNT_MAX: usize = 64;
const PENDING_TIMEOUT: Duration = Duration::from_secs(1);

struct PendingProposal {
    sender: ReplicaId,
    compact: CompactProposal,
    received_at: Duration,
    /// When to ask for the whole proposal, or `None` once that has been done.
    request_at: Option<Duration>,
    /// What the copies have added up to, if that is not the ordered batch.
    wrong_batch: Option<Batch>,
}

pub struct ProposalAssembler {
    directory: ClientDirectory,
    pending: VecDeque<PendingProposal>,
    requests: Vec<(ReplicaId, MissingCopies)>,
}

impl PendingProposal {
    fn iter_missing_clients(&self) -> impl Iterator<Item = ClientId> {
        self.compact.entries.iter().filter_map(|entry| match entry {
            ProposalEntry::Reference(reference) => Some(reference.client),
            ProposalEntry::Inline(..) => None,
        })
    }

    /// Takes the copies that have arrived. Returns the proposal once they add up to its batch.
    fn try_assemble(&mut self, cache: &mut CopyCache) -> Option<Proposal> {
        for entry in &mut self.compact.entries {
            if let ProposalEntry::Reference(reference) = entry
                && let Some((envelope, mac)) = cache.take_copy(reference)
            {
                *entry = ProposalEntry::Inline(envelope, mac);
            }
        }
        if self.wrong_batch.is_some() || self.iter_missing_clients().next().is_some() {
            return None;
        }

        let entries = mem::take(&mut self.compact.entries).into_iter();
        let (envelopes, macs) = entries
            .map(|entry| match entry {
                ProposalEntry::Inline(envelope, mac) => (envelope, mac),
                ProposalEntry::Reference(_) => unreachable!("no copy is missing"),
            })
            .unzip();
        let CompactProposal {
            header,
            timestamp,
            kind,
            ..
        } = self.compact;
        let batch = Batch::from(BatchContent {
            parent: header.body.parent,
            timestamp,
            kind,
            envelopes,
        });
        // A client can send the primary and a backup different envelopes, so this is no evidence against the primary.
        if batch.get_digest() != header.body.batch_digest {
            self.wrong_batch = Some(batch);
            self.request_at = self.request_at.map(|_| self.received_at);
            return None;
        }
        Some(Proposal {
            header,
            batch: Arc::new(batch),
            macs,
            traces: mem::take(&mut self.compact.traces),
            local: Default::default(),
        })
    }

    fn create_request(
        &self,
        clients: impl Iterator<Item = ClientId>,
        directory: &ClientDirectory,
    ) -> (ReplicaId, MissingCopies) {
        let entries = directory.read_entries();
        let firms: ReplicaSet = clients
            .filter_map(|client| Some(entries.get(&client)?.profile.firm))
            .collect();
        let batch_digest = self.compact.header.body.batch_digest;
        (
            self.sender,
            MissingCopies {
                batch_digest,
                firms,
            },
        )
    }
}

impl ProposalAssembler {
    pub fn new(directory: ClientDirectory) -> Self {
        Self {
            directory,
            pending: VecDeque::new(),
            requests: Vec::new(),
        }
    }

    /// Adds a proposal for the next [`Self::poll`]. Its copies may arrive up to `copy_timeout` after `now`.
    pub fn add_proposal(
        &mut self,
        sender: ReplicaId,
        compact: CompactProposal,
        copy_timeout: Duration,
        now: Duration,
    ) {
        if self.pending.len() == PENDING_COUNT_MAX {
            self.pending.pop_front();
        }
        self.pending.push_back(PendingProposal {
            sender,
            compact,
            received_at: now,
            request_at: Some(now + copy_timeout),
            wrong_batch: None,
        });
    }

    /// Ends the wait for a proposal that has arrived whole, and reports the firms whose copies differ from it.
    pub fn note_whole_proposal(&mut self, sender: ReplicaId, proposal: &Proposal) {
        let is_answered = |pending: &PendingProposal| {
            pending.sender == sender && pending.compact.header == proposal.header
        };
        let index = self.pending.iter().position(is_answered);
        if let Some(pending) = index.and_then(|index| self.pending.remove(index))
            && let Some(wrong_batch) = &pending.wrong_batch
        {
            let pairs = wrong_batch.envelopes.iter().zip(&proposal.batch.envelopes);
            let clients = pairs
                .filter(|(copy, ordered)| copy != ordered)
                .map(|(copy, _)| copy.get_client());
            self.requests
                .push(pending.create_request(clients, &self.directory));
        }
    }

    pub fn has_pending_proposals(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Passes each proposal whose copies have all arrived to `handle_proposal`, with its sender.
    pub fn poll(
        &mut self,
        cache: &mut CopyCache,
        now: Duration,
        mut handle_proposal: impl FnMut(ReplicaId, Proposal),
    ) {
        self.pending.retain_mut(|pending| {
            if let Some(proposal) = pending.try_assemble(cache) {
                handle_proposal(pending.sender, proposal);
                return false;
            }
            if pending.request_at.take_if(|time| *time <= now).is_some() {
                self.requests
                    .push(pending.create_request(pending.iter_missing_clients(), &self.directory));
            }
            now < pending.received_at + PENDING_TIMEOUT
        });
    }

    /// Removes the requests to send, each with its recipient.
    pub fn take_requests(&mut self) -> Vec<(ReplicaId, MissingCopies)> {
        mem::take(&mut self.requests)
    }

    /// Returns when [`Self::poll`] must run even if no copy arrives.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.pending
            .iter()
            .filter_map(|pending| pending.request_at)
            .min()
    }
}
