//! The label keys of a cluster directory: those in `labels/`, and those that its private keys derive.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use kestrel_config::{
    ClusterDirectory, ConfigError, format_public_key, load_key_file, parse_public_key,
    read_secret_file, read_text, write_public_file, write_secret_file,
};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{PublicKey, Signer};
use kestrel_protocol::ids::ClientId;

use crate::key::{LabelSecret, derive_secret, list_firm_keys};

/// Begins a label key file, and carries the version of its format.
const FILE_PREFIX: &str = "kestrel-label-key-v1:";
/// The secret, and the client's public key, from which a later firm key derives the next secret.
const FILE_BYTES: usize = size_of::<LabelSecret>() + size_of::<PublicKey>();
/// Bytes of the firm key in a file's name.
const NAME_KEY_BYTES: usize = 8;

fn get_labels_directory(directory: &ClusterDirectory) -> PathBuf {
    directory.get_root().join("labels")
}

fn get_key_path(directory: &ClusterDirectory, client: ClientId, firm_key: &PublicKey) -> PathBuf {
    let firm_key = hex::encode(&firm_key.exchange[..NAME_KEY_BYTES]);
    get_labels_directory(directory).join(format!("client-{client}-{firm_key}.key"))
}

/// What a directory holds for one client.
#[derive(Default)]
pub(crate) struct ClientSecrets {
    client_key: Option<PublicKey>,
    /// The secret for each firm key.
    pub secrets: BTreeMap<PublicKey, LabelSecret>,
    /// The errors of the files that exist and cannot be used.
    pub errors: Vec<ConfigError>,
}

impl ClientSecrets {
    pub fn load(directory: &ClusterDirectory, cluster: &Cluster, client: ClientId) -> Self {
        let mut found = Self::default();
        let Some(firm) = cluster.find_firm(client) else {
            return found;
        };

        let private_key = found.read_file(&directory.get_client_key_path(client), load_key_file);
        found.client_key = private_key.as_ref().map(Signer::get_public_key);
        for firm_key in list_firm_keys(cluster, firm) {
            let secret = match &private_key {
                Some(key) => derive_secret(cluster, client, key, &firm_key),
                None => found.read_secret(&get_key_path(directory, client, &firm_key)),
            };
            found
                .secrets
                .extend(secret.map(|secret| (firm_key, secret)));
        }

        found.client_key = found
            .client_key
            .or_else(|| find_public_key(directory, cluster, client));
        if let Some(firm_key) = found.read_file(&directory.get_firm_key_path(firm), load_key_file) {
            found.derive_as_firm(cluster, client, &firm_key);
        }
        found
    }

    fn read_file<T>(
        &mut self,
        path: &Path,
        read: impl FnOnce(&Path) -> Result<T, ConfigError>,
    ) -> Option<T> {
        let result = path.exists().then(|| read(path))?;
        result.map_err(|error| self.errors.push(error)).ok()
    }

    fn read_secret(&mut self, path: &Path) -> Option<LabelSecret> {
        let bytes = self.read_file(path, |path| {
            read_secret_file::<FILE_BYTES>(path, FILE_PREFIX)
        })?;
        let [secret, signing, exchange] = bytes.as_chunks().0.try_into().ok()?;
        self.client_key = Some(PublicKey { signing, exchange });
        Some(secret)
    }

    fn derive_as_firm(&mut self, cluster: &Cluster, client: ClientId, firm_key: &dyn Signer) {
        let secret = self
            .client_key
            .and_then(|key| derive_secret(cluster, client, firm_key, &key));
        self.secrets
            .extend(secret.map(|secret| (firm_key.get_public_key(), secret)));
    }

    /// Writes the secrets that have no file yet, and returns the new files.
    fn store_secrets(
        &self,
        directory: &ClusterDirectory,
        client: ClientId,
    ) -> Result<Vec<PathBuf>, ConfigError> {
        let mut paths = Vec::new();
        for (firm_key, secret) in &self.secrets {
            let key = self
                .client_key
                .expect("each source of a secret has the client's key");
            let path = get_key_path(directory, client, firm_key);
            let content = [*secret, key.signing, key.exchange];
            match write_secret_file(&path, FILE_PREFIX, content.as_flattened()) {
                Ok(()) => paths.push(path),
                Err(ConfigError::AlreadyExists(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(paths)
    }
}

fn find_public_key(
    directory: &ClusterDirectory,
    cluster: &Cluster,
    client: ClientId,
) -> Option<PublicKey> {
    match cluster
        .genesis
        .clients
        .iter()
        .find(|entry| entry.id == client)
    {
        Some(entry) => Some(entry.key),
        None => parse_public_key(&read_text(&directory.get_client_public_path(client)).ok()?).ok(),
    }
}

/// Stores the label key of `client`, which `firm_key` has registered with `client_key`. It also stores the public
/// file, from which a lost label key is derived again. Files of another key of that client are renamed.
pub fn store_registered_key(
    directory: &ClusterDirectory,
    cluster: &Cluster,
    firm_key: &dyn Signer,
    client: ClientId,
    client_key: PublicKey,
) -> Result<(), ConfigError> {
    for known_key in cluster
        .find_firm(client)
        .into_iter()
        .flat_map(|firm| list_firm_keys(cluster, firm))
    {
        let path = get_key_path(directory, client, &known_key);
        let mut stored = ClientSecrets::default();
        if stored.read_secret(&path).is_some() && stored.client_key != Some(client_key) {
            rename_replaced_file(&path)?;
        }
    }

    let mut secrets = ClientSecrets {
        client_key: Some(client_key),
        ..ClientSecrets::default()
    };
    secrets.derive_as_firm(cluster, client, firm_key);
    secrets.store_secrets(directory, client)?;

    if find_public_key(directory, cluster, client) == Some(client_key) {
        return Ok(());
    }
    let public_path = directory.get_client_public_path(client);
    if public_path.exists() {
        rename_replaced_file(&public_path)?;
    }
    write_public_file(
        &public_path,
        &format!("{}\n", format_public_key(&client_key)),
    )
}

fn rename_replaced_file(path: &Path) -> Result<(), ConfigError> {
    fs::rename(path, path.with_added_extension("replaced")).map_err(|cause| ConfigError::Io {
        action: "rename",
        path: path.to_owned(),
        cause,
    })
}

/// Stores the label keys of `client` that the private keys in `directory` derive, and returns the new files.
pub fn store_client_keys(
    directory: &ClusterDirectory,
    cluster: &Cluster,
    client: ClientId,
) -> Result<Vec<PathBuf>, ConfigError> {
    let mut secrets = ClientSecrets::load(directory, cluster, client);
    match secrets.errors.pop() {
        Some(error) => Err(error),
        None => secrets.store_secrets(directory, client),
    }
}

/// Returns the id in a file name such as `client-7.pub` or `client-7-0a1b.key`.
fn parse_client_id(file_name: &str) -> Option<ClientId> {
    let digits = file_name
        .strip_prefix("client-")?
        .split(['.', '-'])
        .next()?;
    digits.parse().ok().map(ClientId)
}

/// Stores every label key that the private keys in `directory` derive, and returns the new files.
pub fn store_derivable_keys(
    directory: &ClusterDirectory,
    cluster: &Cluster,
) -> Result<Vec<PathBuf>, ConfigError> {
    let subdirectories = [
        directory.get_clients_directory(),
        directory.get_public_directory(),
        get_labels_directory(directory),
    ];
    let entries = subdirectories
        .iter()
        .flat_map(fs::read_dir)
        .flatten()
        .flatten();
    let clients: BTreeSet<_> = entries
        .filter_map(|entry| parse_client_id(entry.file_name().to_str()?))
        .chain(cluster.genesis.clients.iter().map(|entry| entry.id))
        .collect();

    let mut paths = Vec::new();
    for client in clients {
        paths.extend(store_client_keys(directory, cluster, client)?);
    }
    Ok(paths)
}
