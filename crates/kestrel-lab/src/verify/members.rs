//! Plain rules for the changes of members and of limits, and for the suspension of a firm.

use kestrel_protocol::admin::{LimitChanges, QuorumChange};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, Sequence, View};
use kestrel_protocol::membership::{CONFIGURATION_NUMBER_MAX, MemberEntry, Membership};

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

    pub fn set_member_entry(
        &mut self,
        firm: ReplicaId,
        member_entry: MemberEntry,
        rules_version: RulesVersion,
    ) {
        self.members.begin_change();
        let previous = std::mem::replace(&mut self.members.entries[firm.to_index()], member_entry);
        if previous.member.firm_key != member_entry.member.firm_key {
            if rules_version >= RulesVersion::V4 {
                self.release_firm_key(firm);
            }
            self.members.joining_firm = Some(firm);
            self.approvals.remove_firm(firm);
            let client = self.get_client(ClientId::from_firm(firm));
            client.key = member_entry.member.firm_key;
            client.is_suspended = true;
        }
    }

    fn release_firm_key(&mut self, firm: ReplicaId) {
        let id = ClientId::from_firm(firm);
        if self.is_firm_suspended(firm) {
            self.close_revoked_sessions(id);
        }
        self.book_changes.extend([
            BookChange::ReleaseClient(firm, id),
            BookChange::CancelAllOrders(id),
        ]);
        for change in [
            QuorumChange::Suspend(id),
            QuorumChange::Reinstate(id),
            QuorumChange::SuspendFirm(firm),
        ] {
            self.approvals.remove_change(change);
        }
    }

    /// Closes the sessions of the revoked clients of the firm whose key is `firm_key`, if there is one.
    pub fn close_revoked_sessions(&mut self, firm_key: ClientId) {
        let mut sessions = Vec::new();
        for (id, client) in &self.clients {
            if client.is_revoked && ClientId::from_firm(client.firm) == firm_key {
                sessions.extend(client.sessions.keys().map(|session| (*id, *session)));
            }
        }
        for (id, session) in sessions {
            self.close_session(id, session);
        }
    }

    /// Returns whether `change` would leave no quorum of firm keys, or would activate a key that is being replaced.
    pub fn is_unsafe_change(&self, cluster: &Cluster, change: QuorumChange) -> bool {
        let suspended_id = match change {
            QuorumChange::Suspend(id) => id,
            QuorumChange::SuspendFirm(firm) => ClientId::from_firm(firm),
            QuorumChange::Reinstate(id) => {
                return self.members.joining_firm.map(ClientId::from_firm) == Some(id);
            }
            _ => return false,
        };
        let is_active = |firm: &ReplicaId| {
            ClientId::from_firm(*firm) != suspended_id && !self.is_firm_suspended(*firm)
        };
        cluster.iter_replicas().filter(is_active).count() < cluster.get_quorum_size()
    }

    /// Returns the firms that are not suspended, if the valid `change` gives a suspended one an active key.
    pub fn list_sufficient_firms(
        &self,
        cluster: &Cluster,
        change: QuorumChange,
    ) -> Option<Vec<ReplicaId>> {
        let firm = match change {
            QuorumChange::Reinstate(id) => cluster
                .iter_replicas()
                .find(|firm| ClientId::from_firm(*firm) == id)?,
            QuorumChange::SetMember { firm, member_entry }
                if self.clients[&ClientId::from_firm(firm)].key != member_entry.member.firm_key =>
            {
                firm
            }
            _ => return None,
        };
        let firms = Vec::from_iter(
            cluster
                .iter_replicas()
                .filter(|other| !self.is_firm_suspended(*other)),
        );
        (self.is_firm_suspended(firm) && firms.len() > cluster.get_fault_limit()).then_some(firms)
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
            if client.firm == firm && rules_version >= RulesVersion::V4 {
                self.book_changes.push(BookChange::ReleaseClient(firm, *id));
            }
            if *id == ClientId::from_firm(firm) {
                client.is_suspended = true;
                if rules_version >= RulesVersion::V4 {
                    self.book_changes.push(BookChange::CancelAllOrders(*id));
                }
            } else if client.firm == firm {
                client.is_revoked = true;
                if rules_version >= RulesVersion::V3 {
                    self.book_changes.push(BookChange::CancelAllOrders(*id));
                }
            }
        }
    }

    pub fn discard_earlier_approvals(&mut self, cluster: &Cluster) {
        self.approvals.remove_setting_changes();
        for firm in cluster.iter_replicas() {
            if self.members.entries[firm.to_index()].member
                != cluster.genesis.members[firm.to_index()]
            {
                self.approvals.remove_member_changes(firm);
            }
        }
    }

    /// Returns what the switch to rules version 4 changes in the book.
    pub fn list_upgrade_changes(&self) -> Vec<BookChange> {
        let mut changes = Vec::new();
        for (&id, client) in &self.clients {
            let firm = client.firm;
            let is_suspended_firm = id == ClientId::from_firm(firm)
                && self.is_firm_suspended(firm)
                && !self.can_suspend_firm(firm);
            if client.is_revoked || is_suspended_firm {
                changes.push(BookChange::ReleaseClient(firm, id));
            }
            changes.extend(is_suspended_firm.then_some(BookChange::CancelAllOrders(id)));
        }
        changes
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
                self.approvals.remove_change(QuorumChange::Suspend(id));
            }
            for session in Vec::from_iter(self.clients[&id].sessions.keys().copied()) {
                self.close_session(id, session);
            }
        }
    }
}
