//! The lease of each client and the note of each session.

use std::collections::BTreeMap;

use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, SessionId};
use kestrel_protocol::state_machine::Context;

use crate::book::Book;
use crate::quotas::to_firm_index;
use crate::store::Store;
use crate::{
    ClientTag, DROP_COPY_NOTES_MAX, Lease, NOTES_PER_FIRM_MAX, OperationResult, RejectReason,
};

pub type NoteKey = (ReplicaId, ClientId, SessionId);

/// A client has one lease, and a firm's clients are bounded, so only the notes need a limit.
#[derive(Default)]
pub struct Leases {
    pub leases: BTreeMap<ClientId, Lease>,
    pub notes: BTreeMap<NoteKey, ClientTag>,
}

impl Leases {
    pub fn get_term(&self, client: ClientId) -> u64 {
        self.leases.get(&client).map_or(0, |lease| lease.term)
    }

    /// Returns the previous value.
    pub fn set_lease(&mut self, client: ClientId, lease: Option<Lease>) -> Option<Lease> {
        match lease {
            Some(lease) => self.leases.insert(client, lease),
            None => self.leases.remove(&client),
        }
    }
}

impl Store {
    /// Returns the previous value.
    pub fn set_note(&mut self, key: NoteKey, note: Option<ClientTag>) -> Option<ClientTag> {
        let firm = to_firm_index(key.0);
        let length = get_note_length(note.as_ref());
        let note_count = &mut self.accounts.get_firm_mut(firm).note_count;
        *note_count += u32::from(note.is_some());
        let previous = match note {
            Some(note) => self.leases.notes.insert(key, note),
            None => self.leases.notes.remove(&key),
        };
        *note_count -= u32::from(previous.is_some());

        let previous_length = get_note_length(previous.as_ref());
        self.accounts
            .resize_tag((firm, key.1), previous_length, length);
        previous
    }
}

fn get_note_length(note: Option<&ClientTag>) -> usize {
    note.map_or(0, |note| note.as_bytes().len())
}

impl Book {
    pub(crate) fn get_lease(&self, client: ClientId) -> Lease {
        let lease = self.store.leases.leases.get(&client);
        lease.cloned().unwrap_or_default()
    }

    pub(crate) fn acquire_lease(
        &mut self,
        client: ClientId,
        renewal_count: u64,
        note: &ClientTag,
    ) -> Result<OperationResult, RejectReason> {
        let current = self.get_lease(client);
        if current.renewal_count != renewal_count {
            return Err(RejectReason::StaleLease);
        }

        let lease = Lease {
            term: current.term.wrapping_add(1),
            renewal_count: 0,
            note: note.clone(),
        };
        self.set_lease(client, Some(lease.clone()));
        Ok(OperationResult::Lease(Box::new(lease)))
    }

    pub(crate) fn renew_lease(&mut self, client: ClientId, note: &ClientTag) -> OperationResult {
        let mut lease = self.get_lease(client);
        lease.renewal_count = lease.renewal_count.wrapping_add(1);
        lease.note = note.clone();
        self.set_lease(client, Some(lease));
        OperationResult::Applied
    }

    pub(crate) fn read_note(&self, context: &Context, session: SessionId) -> OperationResult {
        let key = (context.firm, context.client, session);
        let note = self.store.leases.notes.get(&key);
        OperationResult::Note(note.cloned().unwrap_or_default())
    }

    fn has_note_capacity(
        &self,
        &Context {
            firm,
            client,
            rules_version,
            ..
        }: &Context,
    ) -> bool {
        let keys = (firm, client, SessionId(0))..=(firm, client, SessionId(u32::MAX));
        let is_full_drop_copy = rules_version >= RulesVersion::V4
            && self.store.market.drop_copies.contains(&(firm, client))
            && self
                .store
                .leases
                .notes
                .range(keys)
                .nth(DROP_COPY_NOTES_MAX - 1)
                .is_some();
        let note_count = self.store.accounts.get_firm(to_firm_index(firm)).note_count;
        note_count < NOTES_PER_FIRM_MAX && !is_full_drop_copy
    }

    pub(crate) fn write_note(
        &mut self,
        context: &Context,
        session: SessionId,
        note: &ClientTag,
    ) -> Result<OperationResult, RejectReason> {
        let key = (context.firm, context.client, session);
        let previous = self.store.leases.notes.get(&key);
        // A gateway needs its notes to recover, and their number is limited.
        if self.store.rules_version < RulesVersion::V4 {
            self.check_tag_quotas(context, get_note_length(previous), note)?;
        }

        let note = (!note.as_bytes().is_empty()).then(|| note.clone());
        if note.is_some() && previous.is_none() && !self.has_note_capacity(context) {
            return Err(RejectReason::NoteLimit);
        }

        self.set_note(key, note);
        Ok(OperationResult::Applied)
    }
}
