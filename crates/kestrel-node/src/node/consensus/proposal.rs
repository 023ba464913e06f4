//! Making and receiving proposals (rule O2), and the evidence that two of them conflict (rule O7).
//!
//! The link has authenticated the primary. A header's signature makes it evidence, and is verified just before the vote.

use std::sync::Arc;
use std::time::Duration;

use super::Consensus;
use super::replies::ProposalTraces;
use super::signing::{BatchTemplate, SignedBatch};
use crate::effect::{Event, LedgerTask, Suspicion};
use crate::node::Rejection;
use crate::node::outbox::{Outbox, Target};
use kestrel_protocol::batch::{BATCH_OVERHEAD_BYTES, Batch, BatchContent, BatchKind};
use kestrel_protocol::crypto::Mac;
use kestrel_protocol::ids::{ClientId, ReplicaId, Sequence};
use kestrel_protocol::message::consensus::{Equivocation, ProposalHeader, Statement};
use kestrel_protocol::message::peer::{PeerMessage, Proposal};
use kestrel_protocol::signed::Signed;
use kestrel_protocol::trace::{Stage, Trace};

/// The primary pauses once its tip is this much later than its certificate. Batch time then stops during an outage,
/// which the application sees as one step, and not as time in which its clients were silent.
const UNCERTIFIED_TIME_MAX_US: u64 = 1_500_000;

/// Headers and bytes of batches that may wait for a vote, in speculation windows. Past either limit all are
/// dropped, and fetched again later.
const PROPOSAL_WINDOWS_MAX: usize = 8;
const UNSTORED_WINDOWS_MAX: usize = 4;

pub(super) struct ReceivedProposal {
    pub header: Signed<ProposalHeader>,
    is_header_verified: bool,
    /// This replica's MAC of each envelope. Empty if the batch did not come with the header.
    pub macs: Vec<Mac>,
    pub has_valid_macs: bool,
    pub traces: ProposalTraces,
}

impl ReceivedProposal {
    fn from_header(header: Signed<ProposalHeader>) -> Self {
        Self {
            header,
            is_header_verified: false,
            macs: Vec::new(),
            has_valid_macs: false,
            traces: ProposalTraces::default(),
        }
    }
}

/// Returns whether each trace names another envelope of `batch`, in their order. A trace is sent to its client and uses
/// that firm's budget for answers.
fn are_traces_of_batch(traces: &[(ClientId, Trace)], batch: &Batch) -> bool {
    let mut headers = batch.envelopes.iter().map(|envelope| envelope.get_header());
    traces.iter().all(|(client, trace)| {
        headers.any(|header| (header.client, header.nonce) == (*client, trace.nonce))
    })
}

impl Consensus {
    /// Returns whether this replica is the primary, and may extend the chain by `envelope_bytes` of envelopes.
    pub fn can_propose(&self, envelope_bytes: usize, outbox: &Outbox) -> bool {
        self.is_primary()
            && !self.current.is_signing_batch
            && self.current.suspicion.is_none()
            && self.can_vote_on_proposals()
            && self.can_extend_chain(envelope_bytes + BATCH_OVERHEAD_BYTES)
            && !self.is_congested(outbox)
            && !self.awaits_certificate(outbox)
    }

    /// Returns whether batch time may advance only after a certificate of the batches that are in flight.
    fn awaits_certificate(&self, outbox: &Outbox) -> bool {
        if self.get_tip() == self.get_certified().point {
            return false;
        }
        let rule = self.create_timestamp_rule(&self.get_tip(), outbox);
        rule.parent.0.saturating_sub(rule.certified.time.0) > UNCERTIFIED_TIME_MAX_US
            || !self.is_time_confirmed(rule, rule.choose_timestamp(), false, outbox)
    }

    /// Returns the template of the next batch, for up to `bytes_max` of envelopes. No other batch closes until it has
    /// been signed.
    ///
    /// # Panics
    /// Unless [`Self::can_propose`] holds for `bytes_max`.
    pub fn begin_proposal(&mut self, bytes_max: usize, outbox: &Outbox) -> BatchTemplate {
        assert!(
            self.can_propose(bytes_max, outbox),
            "the caller has checked can_propose"
        );
        self.current.is_signing_batch = true;

        let parent = self.get_tip();
        let rule = self.create_timestamp_rule(&parent, outbox);
        let (timestamp, kind, bytes_max) = match rule.choose_timestamp() {
            time if !self.is_time_confirmed(rule, time, false, outbox) => {
                let is_second = rule.is_near_certificate(time);
                (rule.parent, BatchKind::ClockCheck { time, is_second }, 0)
            }
            time => (time, BatchKind::PROPOSED, bytes_max),
        };
        BatchTemplate {
            view: self.get_view(),
            content: BatchContent {
                parent,
                timestamp,
                kind,
                envelopes: Vec::new(),
            },
            bytes_max,
            closed_at: outbox.now.monotonic,
        }
    }

    pub fn is_signing_batch(&self) -> bool {
        self.current.is_signing_batch
    }

    /// Sends a signed batch and votes for it. If its view has ended meanwhile, the clients resend its envelopes.
    pub(super) fn finish_proposal(&mut self, signed: SignedBatch, outbox: &mut Outbox) {
        let SignedBatch { header, batch, .. } = signed;
        if header.body.view != self.get_view() {
            return;
        }
        self.current.is_signing_batch = false;
        if batch.parent != self.get_tip() || !self.can_vote_on_batch(batch.get_size()) {
            return;
        }

        for (backup, mut proposal) in signed.proposals {
            for (_, trace) in &mut proposal.traces {
                trace.set_interval(Stage::ProposalSend, signed.closed_at, outbox.now.monotonic);
            }
            self.send_in_view(Target::One(backup), PeerMessage::Proposal(proposal), outbox);
        }
        let received = ReceivedProposal {
            traces: ProposalTraces {
                traces: signed.traces,
                received_at: signed.closed_at,
            },
            ..ReceivedProposal::from_header(header)
        };
        self.current
            .proposals
            .insert(batch.get_sequence(), received);
        self.chain.tree.insert(Arc::clone(&batch));
        self.record_vote(batch, outbox);
        self.send_in_view(Target::All, PeerMessage::Vote(signed.vote), outbox);
    }

    pub fn handle_proposal(
        &mut self,
        sender: ReplicaId,
        proposal: Proposal,
        received_at: Duration,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        let Proposal {
            header,
            batch,
            macs,
            traces,
            local,
        } = proposal;
        self.check_header_sender(sender, &header)?;
        if batch.parent != header.body.parent
            || batch.get_digest() != header.body.batch_digest
            || macs.len() != batch.envelopes.len()
            || !are_traces_of_batch(&traces, &batch)
            || !self.is_within_size_limit(&batch)
        {
            self.halt_view(Suspicion::InvalidProposal, outbox);
            return Err(Rejection::Malformed(
                "a proposal is too large, or does not match its header",
            ));
        }

        // The header of a vote is kept as evidence.
        let has_voted = batch.get_sequence() <= self.get_tip().sequence
            && (self.current.proposals.get(&batch.get_sequence()))
                .is_some_and(|held| held.is_header_verified);
        if self.admit_header(header, outbox)? && !has_voted {
            let traces = ProposalTraces {
                traces,
                received_at,
            };
            self.current.proposals.insert(
                batch.get_sequence(),
                ReceivedProposal {
                    header,
                    is_header_verified: false,
                    macs,
                    has_valid_macs: local.has_valid_macs,
                    traces,
                },
            );
            self.chain.tree.insert(batch);
            self.vote_on_held_batches(outbox);
        }
        Ok(())
    }

    /// Handles the primary's repetition of its latest header.
    pub fn handle_repeated_header(
        &mut self,
        sender: ReplicaId,
        header: Signed<ProposalHeader>,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        self.check_header_sender(sender, &header)?;
        if self.admit_header(header, outbox)? {
            let entry = self
                .current
                .proposals
                .entry(header.body.parent.sequence.next());
            entry.or_insert(ReceivedProposal::from_header(header));
        }
        Ok(())
    }

    /// Returns whether the primary has signed the held header of `sequence`.
    pub(super) fn verify_header(&mut self, sequence: Sequence) -> bool {
        self.current
            .proposals
            .get_mut(&sequence)
            .is_some_and(|held| {
                held.is_header_verified =
                    held.is_header_verified || held.header.is_valid(&self.identity.cluster);
                held.is_header_verified
            })
    }

    fn check_header_sender(
        &self,
        sender: ReplicaId,
        header: &Signed<ProposalHeader>,
    ) -> Result<(), Rejection> {
        self.check_view(header.body.view)?;
        if sender == self.get_primary() && header.signer == sender {
            Ok(())
        } else {
            Err(Rejection::WrongSender)
        }
    }

    /// Returns whether the primary's `header` is to be kept.
    fn admit_header(
        &mut self,
        header: Signed<ProposalHeader>,
        outbox: &mut Outbox,
    ) -> Result<bool, Rejection> {
        if !self.current.is_halted
            && let Some(held) = self.find_conflicting_header(&header.body)
        {
            self.halt_view(Suspicion::Equivocation, outbox);
            self.publish_equivocation(
                Equivocation {
                    first: held,
                    second: header,
                },
                outbox,
            )?;
            return Ok(false);
        }

        self.limit_unstored_batches();
        Ok(header.body.parent.sequence >= self.get_final_sequence())
    }

    /// Returns a held header that conflicts with `header`, unless the view has evidence already.
    pub fn find_conflicting_header(
        &self,
        header: &ProposalHeader,
    ) -> Option<Signed<ProposalHeader>> {
        let first = header.parent.sequence;
        let neighbours = self.current.proposals.range(first..=first.next().next());
        let mut held_proposals = neighbours
            .map(|(_, held)| held.header)
            .filter(|_| !self.current.has_evidence);
        held_proposals.find(|held| held.body.conflicts_with(header))
    }

    /// Handles a backup's header that conflicts with `held`, the one that this replica has received.
    pub fn handle_conflicting_header(
        &mut self,
        held: Signed<ProposalHeader>,
        header: Signed<ProposalHeader>,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        if !held.is_valid(&self.identity.cluster) {
            self.halt_view(Suspicion::InvalidProposal, outbox);
            return Ok(());
        }

        // The sender has not verified the header either, so an invalid signature is not held against it.
        let result = self.publish_equivocation(
            Equivocation {
                first: held,
                second: header,
            },
            outbox,
        );
        result.map_err(|_| Rejection::Malformed("a forwarded header is not signed by the primary"))
    }

    pub fn handle_equivocation(
        &mut self,
        evidence: Equivocation,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        self.check_view(evidence.first.body.view)?;
        if self.current.has_evidence {
            Ok(())
        } else {
            self.publish_equivocation(evidence, outbox)
        }
    }

    /// Returns this replica's header for the sequence of `vote`, if the two differ.
    pub fn find_differing_header(&self, vote: &Statement) -> Option<Signed<ProposalHeader>> {
        let held = self.current.proposals.get(&vote.point.sequence)?;
        let is_on_own_chain = self.chain.is_issued(&vote.point);
        (!is_on_own_chain && held.header.body.compute_point() != vote.point).then_some(held.header)
    }

    /// Stops voting on the current view's proposals, and times it out.
    pub fn halt_view(&mut self, reason: Suspicion, outbox: &mut Outbox) {
        if !self.current.is_halted && self.is_voting() {
            let view = self.get_view();
            outbox.report_event(Event::Halted { view, reason });
        }
        self.current.is_halted = true;
        self.suspect_view(reason, outbox);
    }

    pub(super) fn is_within_size_limit(&self, batch: &Batch) -> bool {
        batch.get_size()
            <= self.identity.cluster.get_limits().batch_bytes_max + BATCH_OVERHEAD_BYTES
    }

    /// The fetched batches are dropped last, so that a lying primary's proposals cannot displace them.
    pub(super) fn limit_unstored_batches(&mut self) {
        let limits = self.identity.cluster.get_limits();
        let tree = &mut self.chain.tree;
        if self.current.proposals.len() > PROPOSAL_WINDOWS_MAX * limits.speculation_window as usize
            || tree.get_unstored_bytes() > UNSTORED_WINDOWS_MAX * limits.speculation_bytes_max
        {
            self.current.proposals.clear();
            tree.drop_proposed();
            if tree.get_unstored_bytes() > (UNSTORED_WINDOWS_MAX - 1) * limits.speculation_bytes_max
            {
                tree.drop_unstored();
            }
        }
    }

    fn publish_equivocation(
        &mut self,
        evidence: Equivocation,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        if !evidence.is_valid(&self.identity.cluster) {
            return Err(Rejection::InvalidSignature);
        }

        self.current.has_evidence = true;
        outbox.send(
            Target::Others,
            PeerMessage::Equivocation(Box::new(evidence)),
        );
        outbox.submit_ledger_task(LedgerTask::StoreEvidence(Box::new(evidence)));
        self.halt_view(Suspicion::Equivocation, outbox);
        Ok(())
    }
}
