//! The clients whose registration is final, for the code that authenticates and admits their frames.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};

use crate::crypto::MacKey;
use crate::engine::ClientProfile;
use crate::ids::ClientId;

#[derive(Clone)]
pub struct ClientEntry {
    pub profile: ClientProfile,
    /// The key that the client shares with this replica.
    pub mac_key: MacKey,
}

/// Written by the replica state machine as changes become final. An entry is never removed.
#[derive(Clone, Default)]
pub struct ClientDirectory(Arc<RwLock<BTreeMap<ClientId, ClientEntry>>>);

impl ClientDirectory {
    pub fn get_entry(&self, client: ClientId) -> Option<ClientEntry> {
        let entries = self.0.read().expect("no holder of the lock panics");
        entries.get(&client).cloned()
    }

    pub fn insert(&self, entry: ClientEntry) {
        let mut entries = self.0.write().expect("no holder of the lock panics");
        entries.insert(entry.profile.id, entry);
    }
}
