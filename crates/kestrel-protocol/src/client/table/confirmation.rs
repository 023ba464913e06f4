//! What the cluster has confirmed about the open sessions.

use super::SessionTable;
use crate::client::flight::EnvelopeIndex;
use crate::session_key::SessionKey;

impl SessionTable {
    /// Sends a request of the session, which takes no number unless one is due anyway.
    pub fn request_confirmation(&mut self, key: SessionKey) {
        if let Some((index, session)) = self.find_open(key) {
            session.needs_control = true;
            self.schedule_uncapped(index);
        }
    }

    pub fn get_confirmed_envelope(&self, key: SessionKey) -> Option<EnvelopeIndex> {
        Some(self.sessions[*self.indexes.get(&key)? as usize].confirmed_envelope)
    }

    pub fn has_unconfirmed_acknowledgements(&self) -> bool {
        self.sessions.iter().any(|session| {
            session.has_unsent_acknowledgement()
                || session.acknowledgement_envelope > session.confirmed_envelope
        })
    }
}
