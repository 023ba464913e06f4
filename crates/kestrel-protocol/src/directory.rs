//! The keys of the clients whose registration is final.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};

use crate::crypto::{MacKey, PublicKey};
use crate::ids::ClientId;

#[derive(Clone)]
pub struct ClientKeys {
    pub public_key: PublicKey,
    pub mac_key: MacKey,
}

/// Written by the replica state machine and read by whatever authenticates client frames. An entry never changes.
#[derive(Clone, Default)]
pub struct ClientDirectory(Arc<RwLock<BTreeMap<ClientId, ClientKeys>>>);

impl ClientDirectory {
    pub fn get_keys(&self, client: ClientId) -> Option<ClientKeys> {
        self.0
            .read()
            .expect("no holder of the lock panics")
            .get(&client)
            .cloned()
    }

    pub fn insert(&self, client: ClientId, keys: ClientKeys) {
        self.0
            .write()
            .expect("no holder of the lock panics")
            .insert(client, keys);
    }
}
