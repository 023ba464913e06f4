//! Plain rules for the firms' approvals.

use foldhash::HashMap;
use kestrel_book::Book;
use kestrel_engine::APPROVAL_LIFETIME_US;
use kestrel_protocol::admin::{APPROVALS_PER_FIRM_MAX, QuorumChange};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ReplicaId, RulesVersion, Timestamp};
use kestrel_protocol::state_machine::{Context, StateMachine};

/// What is approved, in its encoding.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Subject {
    Operation(Vec<u8>),
    Change(Vec<u8>),
}

impl Subject {
    pub fn from_change(change: QuorumChange) -> Self {
        Self::Change(codec::encode(&change))
    }

    fn supersedes(&self, pending: &Self, rules_version: RulesVersion) -> bool {
        let decode_change =
            |bytes| codec::decode::<QuorumChange>(bytes).expect("from_change encoded it");
        match (self, pending) {
            _ if rules_version < RulesVersion::V4 => false,
            (Self::Operation(executed), Self::Operation(pending)) => {
                Book::supersedes(executed, pending, rules_version)
            }
            (Self::Change(executed), Self::Change(pending)) => {
                decode_change(executed).supersedes(&decode_change(pending))
            }
            _ => false,
        }
    }
}

pub(super) struct Approvals {
    /// For each firm, when it gave each of its pending approvals.
    pending: Vec<HashMap<Subject, Timestamp>>,
    rounds: HashMap<Subject, u64>,
    quorum_size: usize,
}

impl Approvals {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            pending: vec![HashMap::default(); cluster.get_replica_count()],
            rounds: HashMap::default(),
            quorum_size: cluster.get_quorum_size(),
        }
    }

    /// Removes the approvals that have expired at `now`. One from a later time counts as given at `now`.
    pub fn set_time(&mut self, now: Timestamp) {
        for approvals in &mut self.pending {
            approvals.retain(|_, given_at| {
                *given_at = now.min(*given_at);
                now.0 - given_at.0 <= APPROVAL_LIFETIME_US
            });
        }
    }

    /// Returns whether the approval completes a quorum, or the approvals of all `sufficient_firms`.
    pub fn add_approval(
        &mut self,
        sender: &Context,
        round: u64,
        subject: Subject,
        sufficient_firms: Option<&[ReplicaId]>,
    ) -> bool {
        let approvals = &mut self.pending[sender.firm.to_index()];
        let has_capacity =
            approvals.len() < APPROVALS_PER_FIRM_MAX || approvals.contains_key(&subject);
        if round != self.rounds.get(&subject).copied().unwrap_or(0) || !has_capacity {
            return false;
        }
        approvals.insert(subject.clone(), sender.timestamp);

        let approving_firms = self
            .pending
            .iter()
            .filter(|approvals| approvals.contains_key(&subject));
        let has_approved = |firm: &ReplicaId| self.pending[firm.to_index()].contains_key(&subject);
        if approving_firms.count() < self.quorum_size
            && !sufficient_firms.is_some_and(|firms| firms.iter().all(has_approved))
        {
            return false;
        }
        for approvals in &mut self.pending {
            approvals.remove(&subject);
            approvals.retain(|pending, _| !subject.supersedes(pending, sender.rules_version));
        }
        self.rounds.insert(subject, round + 1);
        true
    }

    pub fn remove_change(&mut self, change: QuorumChange) {
        for approvals in &mut self.pending {
            approvals.remove(&Subject::from_change(change));
        }
    }

    pub fn remove_member_changes(&mut self, firm: ReplicaId) {
        for approvals in &mut self.pending {
            approvals.retain(|subject, _| match subject {
                Subject::Change(bytes) => !codec::decode::<QuorumChange>(bytes)
                    .is_ok_and(|change| change.concerns_member(firm)),
                Subject::Operation(_) => true,
            });
        }
    }

    pub fn remove_setting_changes(&mut self) {
        for approvals in &mut self.pending {
            approvals.retain(|subject, _| match subject {
                Subject::Change(bytes) => !matches!(
                    codec::decode(bytes),
                    Ok(QuorumChange::SetQuota { .. } | QuorumChange::SetLimits(_))
                ),
                Subject::Operation(_) => !subject.supersedes(subject, RulesVersion::V4),
            });
        }
    }

    pub fn remove_firm(&mut self, firm: ReplicaId) {
        self.pending[firm.to_index()].clear();
    }

    pub fn remove_approval(&mut self, firm: ReplicaId, subject: &Subject) {
        self.pending[firm.to_index()].remove(subject);
    }
}
