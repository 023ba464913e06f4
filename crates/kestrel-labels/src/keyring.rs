//! Decrypts tags with the label keys that a process can obtain.

use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use kestrel_book::{ClientTag, EventKind, OperationResult};
use kestrel_config::ClusterDirectory;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::ClientId;

use crate::files::ClientSecrets;
use crate::key::{LabelKey, derive_secret, find_encrypting_client, list_firm_keys};
use crate::traversal::{visit_event_tags, visit_result_tags};

/// A tag that no key decrypts makes the keyring read its client's files again, at most this often.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// Clients whose keys are cached. Past it, the cache is emptied.
const CACHED_CLIENTS_MAX: usize = 1 << 17;

struct ClientKeys {
    keys: Vec<LabelKey>,
    load_time: Instant,
    configuration_number: u64,
    /// One of `keys` is for the firm's key in that configuration.
    has_latest_key: bool,
}

impl ClientKeys {
    fn decrypt_tag(&self, tag: &ClientTag) -> Option<ClientTag> {
        self.keys.iter().find_map(|key| key.decrypt_tag(tag))
    }
}

/// Loads the label keys of each client at its first tag.
pub struct LabelKeyring {
    cluster: Arc<Cluster>,
    directory: Option<ClusterDirectory>,
    /// The client of this process, whose label keys need no file.
    pub(crate) identity: Option<(ClientId, Arc<dyn Signer>)>,
    clients: RwLock<HashMap<ClientId, ClientKeys>>,
}

impl LabelKeyring {
    /// Without `directory`, it decrypts nothing.
    pub fn new(cluster: Arc<Cluster>, directory: Option<ClusterDirectory>) -> Self {
        Self {
            cluster,
            directory,
            identity: None,
            clients: RwLock::default(),
        }
    }

    /// Decrypts `tag`, and returns whether it has. A tag that is not encrypted, or whose key is missing, stays as it is.
    pub fn decrypt_tag(&self, tag: &mut ClientTag) -> bool {
        let plain = find_encrypting_client(tag).and_then(|client| self.find_plain_tag(client, tag));
        plain.map(|plain| *tag = plain).is_some()
    }

    /// Applies [`Self::decrypt_tag`] to each tag of `event`, and returns whether any has changed.
    pub fn decrypt_event(&self, event: &mut EventKind) -> bool {
        let mut has_changed = false;
        visit_event_tags(event, &mut |tag| has_changed |= self.decrypt_tag(tag));
        has_changed
    }

    /// Applies [`Self::decrypt_tag`] to each tag of `result`, and returns whether any has changed.
    pub fn decrypt_result(&self, result: &mut OperationResult) -> bool {
        let mut has_changed = false;
        visit_result_tags(result, &mut |tag| has_changed |= self.decrypt_tag(tag));
        has_changed
    }

    /// Returns whether a tag of `client` has stayed encrypted because no key for that client was found.
    pub fn is_missing_key(&self, client: ClientId) -> bool {
        let clients = self.clients.read().expect("no holder panics");
        clients
            .get(&client)
            .is_some_and(|entry| entry.keys.is_empty())
    }

    /// Returns whether `tag`, which [`Self::decrypt_tag`] has just left encrypted, may be for a later firm key than the
    /// loaded keys of its client.
    pub fn needs_later_key(&self, tag: &ClientTag, is_configuration_outdated: bool) -> bool {
        let clients = self.clients.read().expect("no holder panics");
        let entry = find_encrypting_client(tag).and_then(|client| clients.get(&client));
        entry
            .filter(|entry| !entry.keys.is_empty())
            .is_some_and(|entry| {
                is_configuration_outdated
                    || !entry.has_latest_key
                    || entry.configuration_number < self.cluster.get_configuration_number()
            })
    }

    fn find_plain_tag(&self, client: ClientId, tag: &ClientTag) -> Option<ClientTag> {
        if let Some(keys) = self.clients.read().expect("no holder panics").get(&client) {
            let plain = keys.decrypt_tag(tag);
            if plain.is_some() || self.is_recent(keys) {
                return plain;
            }
        }

        let keys = self.load_keys(client);
        let plain = keys.decrypt_tag(tag);
        // A client receives only its own firm's tags, whereas the trade record holds those of all firms.
        if plain.is_none() && self.identity.is_some() {
            tracing::error!(%client, "cannot decrypt this client's ClOrdID and Account; copy its key from the firm's labels/");
        }

        let mut clients = self.clients.write().expect("no holder panics");
        if clients.len() >= CACHED_CLIENTS_MAX {
            clients.clear();
        }
        clients.insert(client, keys);
        plain
    }

    fn is_recent(&self, keys: &ClientKeys) -> bool {
        keys.load_time.elapsed() < RELOAD_INTERVAL
            && keys.configuration_number == self.cluster.get_configuration_number()
    }

    fn load_keys(&self, client: ClientId) -> ClientKeys {
        let cluster = &self.cluster;
        let configuration_number = cluster.get_configuration_number();
        let mut found = match &self.directory {
            Some(directory) => ClientSecrets::load(directory, cluster, client),
            None => ClientSecrets::default(),
        };
        for error in &found.errors {
            tracing::debug!(%client, %error, "cannot use a file for label keys");
        }

        if let Some((_, key)) = self.identity.as_ref().filter(|(id, _)| *id == client)
            && let Some(firm) = cluster.find_firm(client)
        {
            for firm_key in list_firm_keys(cluster, firm) {
                let secret = derive_secret(cluster, client, &**key, &firm_key);
                found
                    .secrets
                    .extend(secret.map(|secret| (firm_key, secret)));
            }
        }
        let firm_keys = cluster
            .find_firm(client)
            .map(|firm| list_firm_keys(cluster, firm));
        ClientKeys {
            has_latest_key: firm_keys
                .unwrap_or_default()
                .first()
                .is_some_and(|key| found.secrets.contains_key(key)),
            keys: found.secrets.values().map(LabelKey::new).collect(),
            load_time: Instant::now(),
            configuration_number,
        }
    }
}
