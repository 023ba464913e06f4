//! The clients whose registration is final, for the code that authenticates and admits their frames.

use std::sync::{Arc, RwLock, RwLockReadGuard};

use foldhash::HashMap;

use crate::admin::ClientProfile;
use crate::cluster::Cluster;
use crate::crypto::{Mac, MacKey};
use crate::envelope::Envelope;
use crate::identity::Identity;
use crate::ids::{ClientId, View};

#[derive(Clone)]
pub struct ClientEntry {
    pub profile: ClientProfile,
    /// The key that the client shares with this replica.
    pub mac_key: MacKey,
}

impl ClientEntry {
    /// Returns whether `mac` authenticates `envelope` under the key that the client has in `view` (rules A2 and M7).
    pub fn is_mac_valid(
        &self,
        envelope: &Envelope,
        mac: &Mac,
        view: View,
        cluster: &Cluster,
    ) -> bool {
        self.profile.key == cluster.get_client_key(&self.profile, view)
            && envelope.compute_mac(&self.mac_key) == *mac
    }
}

pub type ClientEntries = HashMap<ClientId, ClientEntry>;

/// Written by the node as changes become final. An entry is never removed.
#[derive(Clone, Default)]
pub struct ClientDirectory(Arc<RwLock<ClientEntries>>);

impl ClientDirectory {
    /// Locks the entries, for many lookups in a row.
    pub fn read_entries(&self) -> RwLockReadGuard<'_, ClientEntries> {
        self.0.read().expect("no holder of the lock panics")
    }

    pub fn get_entry(&self, client: ClientId) -> Option<ClientEntry> {
        self.read_entries().get(&client).cloned()
    }

    pub fn insert(&self, entry: ClientEntry) {
        let mut entries = self.0.write().expect("no holder of the lock panics");
        entries.insert(entry.profile.id, entry);
    }

    /// Adds or updates the entries of `profiles`, and derives the MAC key of each new client key.
    pub fn publish_clients(
        &self,
        identity: &Identity,
        profiles: impl IntoIterator<Item = ClientProfile>,
    ) {
        for profile in profiles {
            let known_entry = self
                .get_entry(profile.id)
                .filter(|entry| entry.profile.key == profile.key);
            let mac_key = known_entry.map(|entry| entry.mac_key).or_else(|| {
                let shared_secret = identity.key.derive_shared_secret(&profile.key)?;
                Some(
                    identity
                        .cluster
                        .derive_mac_key(&shared_secret, profile.id, identity.id),
                )
            });
            if let Some(mac_key) = mac_key {
                self.insert(ClientEntry { profile, mac_key });
            }
        }
    }
}
