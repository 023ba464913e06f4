//! What the cluster has confirmed about the open sessions.

use super::SessionTable;
use crate::client::flight::EnvelopeIndex;
use crate::ids::SessionId;

impl SessionTable {
    /// Sends a request of the session, which takes no number unless one is due anyway.
    pub fn request_confirmation(&mut self, id: SessionId) {
        if let Some((index, session)) = self.find_open(id) {
            session.needs_control = true;
            self.schedule_uncapped(index);
        }
    }

    pub fn get_confirmed_envelope(&self, id: SessionId) -> Option<EnvelopeIndex> {
        Some(self.sessions[*self.indexes.get(&id)? as usize].confirmed_envelope)
    }

    pub fn has_unconfirmed_acknowledgements(&self) -> bool {
        self.sessions.iter().any(|session| {
            session.acknowledged > session.acknowledged_sent
                || session.acknowledgement_envelope > session.confirmed_envelope
        })
    }
}
