//! A backup's handling of the primary's orders, and of evidence that they conflict (rule O7).
//!
//! The link has authenticated the primary, so an order's signature is verified only when it is needed as evidence.

use std::sync::Arc;

use super::{Rejection, Replica, send_now};
use crate::batch::{BATCH_OVERHEAD_BYTES, Batch};
use crate::crypto::Mac;
use crate::environment::{Environment, LedgerTask, Recipient, Suspicion};
use crate::ids::{ReplicaId, Sequence};
use crate::message::consensus::{Equivocation, Order, Statement};
use crate::message::peer::PeerMessage;
use crate::signed::Signed;
use crate::state_machine::StateMachine;

/// Orders and bytes of batches that may wait for a vote, in speculation windows. Past either limit all are
/// dropped, and fetched again later.
const ORDER_WINDOWS_MAX: usize = 8;
const UNSTORED_WINDOWS_MAX: usize = 4;

pub(super) struct ReceivedOrder {
    pub order: Signed<Order>,
    /// This replica's MAC of each envelope. Empty if the batch did not come with the order.
    pub macs: Vec<Mac>,
}

impl<S: StateMachine> Replica<S> {
    pub(super) fn handle_order(
        &mut self,
        sender: ReplicaId,
        order: Signed<Order>,
        batch: Option<Arc<Batch>>,
        macs: Vec<Mac>,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        self.check_view(order.body.view)?;
        if sender != self.get_primary() || order.signer != sender {
            return Err(Rejection::WrongSender);
        }
        if let Some(batch) = &batch
            && (batch.parent != order.body.parent
                || batch.get_digest() != order.body.batch_digest
                || macs.len() != batch.envelopes.len()
                || !self.is_within_size_limit(batch))
        {
            self.halt_view(Suspicion::InvalidProposal, environment);
            return Err(Rejection::Malformed);
        }
        if !self.current.is_halted
            && let Some(held) = self.find_conflicting_order(&order.body)
        {
            self.halt_view(Suspicion::Equivocation, environment);
            return self.publish_equivocation(
                Equivocation {
                    first: held,
                    second: order,
                },
                environment,
            );
        }
        let sequence = order.body.parent.sequence.next();
        if sequence <= self.chain.get_final_point().sequence {
            return Ok(());
        }
        self.limit_unstored_batches();
        if let Some(batch) = batch {
            self.chain.insert(batch);
            self.current
                .orders
                .insert(sequence, ReceivedOrder { order, macs });
        } else {
            self.current
                .orders
                .entry(sequence)
                .or_insert(ReceivedOrder { order, macs });
        }
        self.vote_on_held_batches(environment);
        Ok(())
    }

    /// Handles the primary's repetition of its latest order, or a peer's answer to a vote that differs from its own.
    pub(super) fn handle_order_header(
        &mut self,
        sender: ReplicaId,
        order: Signed<Order>,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if sender == self.get_primary() {
            return self.handle_order(sender, order, None, Vec::new(), environment);
        }
        self.check_view(order.body.view)?;
        let Some(held) = self
            .find_conflicting_order(&order.body)
            .filter(|_| !self.current.is_halted)
        else {
            return Ok(());
        };
        self.peers.charge(sender, self.now.monotonic, 0)?;
        if !held.is_valid(&self.cluster) {
            self.halt_view(Suspicion::InvalidProposal, environment);
            return Ok(());
        }
        // The sender has not verified the order either, so an invalid signature is not held against it.
        self.publish_equivocation(
            Equivocation {
                first: held,
                second: order,
            },
            environment,
        )
        .map_err(|_| Rejection::Malformed)
    }

    pub(super) fn handle_equivocation(
        &mut self,
        evidence: Equivocation,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        self.check_view(evidence.first.body.view)?;
        if self.current.is_halted {
            Ok(())
        } else {
            self.publish_equivocation(evidence, environment)
        }
    }

    /// Shows `voter` this replica's order for the sequence of its vote, if the two differ.
    pub(super) fn compare_vote_with_order(
        &mut self,
        voter: ReplicaId,
        vote: &Statement,
        environment: &mut dyn Environment,
    ) {
        if let Some(held) = self.current.orders.get(&vote.point.sequence)
            && held.order.body.compute_point() != vote.point
            && self.peers.charge(voter, self.now.monotonic, 0).is_ok()
        {
            send_now(
                Recipient::Replica(voter),
                PeerMessage::OrderHeader(held.order),
                environment,
            );
        }
    }

    /// Stops voting in the current view and times it out.
    pub(super) fn halt_view(&mut self, reason: Suspicion, environment: &mut dyn Environment) {
        self.current.is_halted = true;
        self.suspect_view(reason, environment);
    }

    pub(super) fn is_within_size_limit(&self, batch: &Batch) -> bool {
        batch.get_size() <= self.cluster.get_limits().batch_bytes_max + BATCH_OVERHEAD_BYTES
    }

    pub(super) fn limit_unstored_batches(&mut self) {
        let limits = self.cluster.get_limits();
        if self.current.orders.len() > ORDER_WINDOWS_MAX * limits.speculation_window as usize
            || self.chain.get_unstored_bytes() > UNSTORED_WINDOWS_MAX * limits.speculation_bytes_max
        {
            self.current.orders.clear();
            self.chain.drop_unstored();
        }
    }

    fn find_conflicting_order(&self, order: &Order) -> Option<Signed<Order>> {
        let first: Sequence = order.parent.sequence;
        let neighbours = self.current.orders.range(first..=first.next().next());
        neighbours
            .map(|(_, held)| held.order)
            .find(|held| held.body.conflicts_with(order))
    }

    fn publish_equivocation(
        &mut self,
        evidence: Equivocation,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if !evidence.is_valid(&self.cluster) {
            return Err(Rejection::InvalidSignature);
        }
        send_now(
            Recipient::Others,
            PeerMessage::Equivocation(Box::new(evidence)),
            environment,
        );
        environment.submit_ledger_task(LedgerTask::StoreEvidence(Box::new(evidence)));
        self.halt_view(Suspicion::Equivocation, environment);
        Ok(())
    }
}
