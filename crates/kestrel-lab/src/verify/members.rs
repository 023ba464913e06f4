//! Plain rules for the changes of members and of limits, and for the suspension of a firm.

use kestrel_protocol::admin::{LimitChanges, QuorumChange};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, Sequence, View};
use kestrel_protocol::membership::{CONFIGURATION_NUMBER_MAX, MemberEntry, Membership};

use super::approvals::Subject;
use super::registry::{BookChange, Registry};

pub(super) struct Members {
    number: u64,
    entries: Vec<MemberEntry>,
    is_started: bool,
    /// The firm whose new key waits for the start of the configuration.
    joining_firm: Option<ReplicaId>,
}

impl Members {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            number: 0,
            entries: Membership::from_genesis(&cluster.genesis).entries,
            is_started: true,
            joining_firm: None,
        }
    }

    fn can_change(&self) -> bool {
        self.is_started && self.number < CONFIGURATION_NUMBER_MAX
    }

    fn begin_change(&mut self) {
        self.number += 1;
        self.is_started = false;
    }
}

impl Registry {
    pub fn is_member_entry_valid(&self, firm: ReplicaId, member_entry: &MemberEntry) -> bool {
        let list_keys = |member_entry: &MemberEntry| {
            [
                member_entry.member.replica_key,
                member_entry.member.firm_key,
            ]
        };
        let entries = &self.members.entries;
        let mut other_keys = (0..entries.len())
            .filter(|index| *index != firm.to_index())
            .flat_map(|index| list_keys(&entries[index]));

        self.members.can_change()
            && entries
                .get(firm.to_index())
                .is_some_and(|held| held != member_entry)
            && !list_keys(member_entry)
                .iter()
                .any(|key| key.has_small_order())
            && !other_keys.any(|key| list_keys(member_entry).contains(&key))
    }

    pub fn are_limits_valid(&self, changes: &LimitChanges) -> bool {
        let limits = changes.apply_to(&self.limits);
        self.members.can_change() && limits.is_ok_and(|limits| limits != self.limits)
    }

    pub fn set_member_entry(&mut self, firm: ReplicaId, member_entry: MemberEntry) {
        self.members.begin_change();
        let previous = std::mem::replace(&mut self.members.entries[firm.to_index()], member_entry);
        if previous.member.firm_key != member_entry.member.firm_key {
            self.members.joining_firm = Some(firm);
            self.approvals.remove_firm(firm);
            let client = self.get_client(ClientId::from_firm(firm));
            client.key = member_entry.member.firm_key;
            client.is_suspended = true;
        }
    }

    pub fn set_limits(&mut self, changes: &LimitChanges) {
        self.members.begin_change();
        self.limits = changes
            .apply_to(&self.limits)
            .expect("the changes are valid");
    }

    pub fn is_firm_suspended(&self, firm: ReplicaId) -> bool {
        self.clients[&ClientId::from_firm(firm)].is_suspended
            && self.members.joining_firm != Some(firm)
    }

    pub fn can_suspend_firm(&self, firm: ReplicaId) -> bool {
        let mut clients = self.clients.iter();
        let has_unrevoked_client = clients.any(|(id, client)| {
            client.firm == firm && *id != ClientId::from_firm(firm) && !client.is_revoked
        });
        firm.to_index() < self.firms.len()
            && self.members.joining_firm != Some(firm)
            && (has_unrevoked_client || !self.is_firm_suspended(firm))
    }

    pub fn suspend_firm(&mut self, firm: ReplicaId, rules_version: RulesVersion) {
        self.approvals.remove_firm(firm);
        for (id, client) in &mut self.clients {
            if *id == ClientId::from_firm(firm) {
                client.is_suspended = true;
            } else if client.firm == firm {
                client.is_revoked = true;
                if rules_version >= RulesVersion::V3 {
                    self.book_changes.push(BookChange::CancelAllOrders(*id));
                }
            }
        }
    }

    /// `sequence` is that of the last batch before the view.
    pub fn start_view(&mut self, view: View, sequence: Sequence, rules_version: RulesVersion) {
        if view.get_configuration_number() < self.members.number {
            return;
        }

        self.members.is_started = true;
        if let Some(firm) = self.members.joining_firm.take() {
            let id = ClientId::from_firm(firm);
            self.get_client(id).is_suspended = false;
            if rules_version >= RulesVersion::V3 {
                self.get_client(id).reinstated_sequence = sequence;
                let subject = Subject::from_change(QuorumChange::Suspend(id));
                for approver in 0..self.firms.len() as u16 {
                    self.approvals
                        .remove_approval(ReplicaId(approver), &subject);
                }
            }
            for session in Vec::from_iter(self.clients[&id].sessions.keys().copied()) {
                self.close_session(id, session);
            }
        }
    }
}
