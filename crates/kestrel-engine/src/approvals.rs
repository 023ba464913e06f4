//! The firms' pending approvals of operations that need a quorum.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::undo::{Change, UndoLog};
use kestrel_protocol::admin::{APPROVALS_PER_FIRM_MAX, AdminOperation};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ReplicaId, Timestamp};

/// An approval expires after 24 hours of batch time, so that a forgotten one cannot complete a later quorum.
pub const APPROVAL_LIFETIME_US: u64 = 24 * 3600 * 1_000_000;

pub(super) enum ApprovalChange {
    Pending {
        firm: ReplicaId,
        operation: Digest,
        previous_expiry: Option<Timestamp>,
    },
    RoundEnded(Digest),
    /// Holds the previous value.
    Withdrawal(Digest, Option<Vec<u8>>),
}

/// Operations are identified by their digests.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Approvals {
    /// For each firm, the expiry of each approval of an operation's current round.
    pending: Vec<BTreeMap<Digest, Timestamp>>,
    /// Number of times that each operation has executed. Only a quorum can add an entry.
    rounds: BTreeMap<Digest, u64>,
    /// What each pending operation is, for listings. Snapshots of version 2 store it separately.
    #[serde(skip)]
    pub withdrawals: BTreeMap<Digest, Vec<u8>>,
}

fn compute_expiry(now: Timestamp) -> Timestamp {
    Timestamp(now.0.saturating_add(APPROVAL_LIFETIME_US))
}

impl Approvals {
    pub fn new(firm_count: usize) -> Self {
        Self {
            pending: vec![BTreeMap::new(); firm_count],
            rounds: BTreeMap::new(),
            withdrawals: BTreeMap::new(),
        }
    }

    pub fn get_firm_count(&self) -> usize {
        self.pending.len()
    }

    pub fn get_round(&self, operation: &Digest) -> u64 {
        self.rounds.get(operation).copied().unwrap_or(0)
    }

    /// Returns the firms whose approval of `operation` is valid at `now`.
    pub fn list_firms(&self, operation: &Digest, now: Timestamp) -> Vec<ReplicaId> {
        let has_approved = |firm: &ReplicaId| {
            self.pending[firm.to_index()]
                .get(operation)
                .is_some_and(|expiry| now <= *expiry)
        };
        (0..self.pending.len() as u16)
            .map(ReplicaId)
            .filter(has_approved)
            .collect()
    }

    /// Returns the lowest `count` operations from `start` on that have an approval, expired or not.
    pub fn list_digests(&self, start: Digest, count: usize) -> Vec<Digest> {
        let entries = self
            .pending
            .iter()
            .flat_map(|pending| pending.range(start..).take(count));
        let digests = BTreeSet::from_iter(entries.map(|(digest, _)| *digest));
        digests.into_iter().take(count).collect()
    }

    pub fn set_withdrawal(
        &mut self,
        operation: Digest,
        withdrawal: Option<Vec<u8>>,
        undo: &mut UndoLog,
    ) {
        let previous = self.withdrawals.remove(&operation);
        self.withdrawals
            .extend(withdrawal.map(|bytes| (operation, bytes)));
        let change = ApprovalChange::Withdrawal(operation, previous);
        undo.record_change(Change::Approval(Box::new(change)));
    }

    /// Adds or renews an approval. Returns false if `firm` is at [`APPROVALS_PER_FIRM_MAX`].
    pub fn add_approval(
        &mut self,
        firm: ReplicaId,
        operation: Digest,
        now: Timestamp,
        undo: &mut UndoLog,
    ) -> bool {
        let pending = &self.pending[firm.to_index()];
        if pending.len() >= APPROVALS_PER_FIRM_MAX && !pending.contains_key(&operation) {
            let Some((&expired, _)) = pending.iter().find(|(_, expiry)| now > **expiry) else {
                return false;
            };
            self.remove_approval(firm, expired, undo);
        }
        self.replace_expiry(firm, operation, Some(compute_expiry(now)), undo);
        true
    }

    /// Returns whether the approval existed.
    pub fn remove_approval(
        &mut self,
        firm: ReplicaId,
        operation: Digest,
        undo: &mut UndoLog,
    ) -> bool {
        self.replace_expiry(firm, operation, None, undo).is_some()
    }

    /// Removes every pending approval of `firm`.
    pub fn remove_firm(&mut self, firm: ReplicaId, undo: &mut UndoLog) {
        for operation in self.pending[firm.to_index()].clone().into_keys() {
            self.remove_approval(firm, operation, undo);
        }
    }

    /// Removes the approvals that had expired at `previous`, which would otherwise count again. The others expire at
    /// most one lifetime after `now`.
    pub fn step_time_back(&mut self, previous: Timestamp, now: Timestamp, undo: &mut UndoLog) {
        let latest_expiry = compute_expiry(now);
        for firm in (0..self.pending.len() as u16).map(ReplicaId) {
            for (operation, expiry) in self.pending[firm.to_index()].clone() {
                let new_expiry = (previous <= expiry).then_some(expiry.min(latest_expiry));
                self.replace_expiry(firm, operation, new_expiry, undo);
            }
        }
    }

    /// Stores or removes an approval, and returns its previous expiry.
    fn replace_expiry(
        &mut self,
        firm: ReplicaId,
        operation: Digest,
        expiry: Option<Timestamp>,
        undo: &mut UndoLog,
    ) -> Option<Timestamp> {
        let pending = &mut self.pending[firm.to_index()];
        let previous_expiry = pending.remove(&operation);
        pending.extend(expiry.map(|expiry| (operation, expiry)));
        undo.record_change(Change::Approval(Box::new(ApprovalChange::Pending {
            firm,
            operation,
            previous_expiry,
        })));

        if !self
            .pending
            .iter()
            .any(|pending| pending.contains_key(&operation))
        {
            self.set_withdrawal(operation, None, undo);
        }
        previous_expiry
    }

    /// Removes every approval of `operation`.
    pub fn remove_operation(&mut self, operation: Digest, undo: &mut UndoLog) {
        for firm_index in 0..self.pending.len() as u16 {
            self.remove_approval(ReplicaId(firm_index), operation, undo);
        }
    }

    /// Removes every approval of the operations whose withdrawal satisfies `is_stale`.
    pub fn remove_stale_operations(
        &mut self,
        is_stale: impl Fn(AdminOperation<'_>) -> bool,
        undo: &mut UndoLog,
    ) {
        let entries = self.withdrawals.iter();
        let stale_entries = entries.filter(|(_, bytes)| codec::decode(bytes).is_ok_and(&is_stale));
        for operation in Vec::from_iter(stale_entries.map(|(digest, _)| *digest)) {
            self.remove_operation(operation, undo);
        }
    }

    /// Consumes every approval of `operation`, and starts its next round.
    pub fn end_round(&mut self, operation: Digest, undo: &mut UndoLog) {
        self.remove_operation(operation, undo);
        *self.rounds.entry(operation).or_default() += 1;
        undo.record_change(Change::Approval(Box::new(ApprovalChange::RoundEnded(
            operation,
        ))));
    }

    pub fn revert_change(&mut self, change: ApprovalChange) {
        match change {
            ApprovalChange::Pending {
                firm,
                operation,
                previous_expiry,
            } => {
                let pending = &mut self.pending[firm.to_index()];
                pending.remove(&operation);
                pending.extend(previous_expiry.map(|expiry| (operation, expiry)));
            }
            ApprovalChange::Withdrawal(operation, previous) => {
                self.withdrawals.remove(&operation);
                self.withdrawals
                    .extend(previous.map(|bytes| (operation, bytes)));
            }
            ApprovalChange::RoundEnded(operation) => {
                let round = self.rounds.remove(&operation).filter(|round| *round > 1);
                self.rounds
                    .extend(round.map(|round| (operation, round - 1)));
            }
        }
    }
}
