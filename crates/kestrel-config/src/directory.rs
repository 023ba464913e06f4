//! The layout of a cluster directory.
//!
//! ```text
//! cluster.toml            public data
//! configurations/         the signed changes of members and limits since then
//! clients/client-N.key    a client's private key
//! firms/firm-N.key        a firm's administrative key
//! labels/                 the keys that decrypt clients' ClOrdID and Account
//! public/                 the public files that `kestrel keys` writes
//! relays/HOST-PORT.key    a relay's private key
//! replica-N/replica.key   a replica's private key
//! replica-N/replica.toml  optional local settings
//! replica-N/pid           the process id of a running replica
//! replica-N/data/         everything that the replica stores
//! ```
//!
//! A machine needs only `cluster.toml` and the files of the identities that it uses.

use std::path::{Path, PathBuf};

use kestrel_protocol::crypto::{PublicKey, SecretKey, Signer};
use kestrel_protocol::ids::{ClientId, ReplicaId};

use crate::cluster_file::ClusterConfig;
use crate::error::ConfigError;
use crate::files::read_toml;
use crate::keys::load_key_file;
use crate::settings::ReplicaSettings;

/// The directory that `--dir` names.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    root: PathBuf,
}

impl ClusterDirectory {
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn get_cluster_path(&self) -> PathBuf {
        self.root.join("cluster.toml")
    }

    pub fn get_clients_directory(&self) -> PathBuf {
        self.root.join("clients")
    }

    pub fn get_client_key_path(&self, client: ClientId) -> PathBuf {
        self.get_clients_directory()
            .join(format!("client-{client}.key"))
    }

    pub fn get_firms_directory(&self) -> PathBuf {
        self.root.join("firms")
    }

    pub fn get_firm_key_path(&self, firm: ReplicaId) -> PathBuf {
        self.get_firms_directory().join(format!("firm-{firm}.key"))
    }

    pub fn get_public_directory(&self) -> PathBuf {
        self.root.join("public")
    }

    pub fn get_firm_public_path(&self, firm: ReplicaId) -> PathBuf {
        self.get_public_directory()
            .join(format!("firm-{firm}.toml"))
    }

    pub fn get_client_public_path(&self, client: ClientId) -> PathBuf {
        self.get_public_directory()
            .join(format!("client-{client}.pub"))
    }

    pub fn get_replica_directory(&self, replica: ReplicaId) -> PathBuf {
        self.root.join(format!("replica-{replica}"))
    }

    pub fn get_replica_key_path(&self, replica: ReplicaId) -> PathBuf {
        self.get_replica_directory(replica).join("replica.key")
    }

    pub fn get_settings_path(&self, replica: ReplicaId) -> PathBuf {
        self.get_replica_directory(replica).join("replica.toml")
    }

    pub fn get_pid_path(&self, replica: ReplicaId) -> PathBuf {
        self.get_replica_directory(replica).join("pid")
    }

    pub fn get_data_directory(&self, replica: ReplicaId) -> PathBuf {
        self.get_replica_directory(replica).join("data")
    }

    pub fn load_config(&self) -> Result<ClusterConfig, ConfigError> {
        ClusterConfig::load(&self.get_cluster_path())
    }

    /// Returns the settings of `replica`, or the defaults if it has no `replica.toml`.
    pub fn load_settings(&self, replica: ReplicaId) -> Result<ReplicaSettings, ConfigError> {
        let path = self.get_settings_path(replica);
        if matches!(path.try_exists(), Ok(false)) {
            Ok(ReplicaSettings::default())
        } else {
            read_toml(&path)
        }
    }

    pub fn load_replica_key(
        &self,
        config: &ClusterConfig,
        replica: ReplicaId,
    ) -> Result<SecretKey, ConfigError> {
        let expected = &config.get_member(replica)?.replica_key;
        load_matching_key(
            self.get_replica_key_path(replica),
            Some(expected),
            format!("replica {replica}"),
        )
    }

    /// Loads the key of the administrative client [`ClientId::from_firm`].
    pub fn load_firm_key(
        &self,
        config: &ClusterConfig,
        firm: ReplicaId,
    ) -> Result<SecretKey, ConfigError> {
        let expected = &config.get_member(firm)?.firm_key;
        load_matching_key(
            self.get_firm_key_path(firm),
            Some(expected),
            format!("firm {firm}"),
        )
    }

    /// Loads the key of `client`. Only the replicas can check the key of a client that was registered through the log.
    pub fn load_client_key(
        &self,
        config: &ClusterConfig,
        client: ClientId,
    ) -> Result<SecretKey, ConfigError> {
        let expected = config
            .cluster
            .genesis
            .clients
            .iter()
            .find(|entry| entry.id == client)
            .map(|entry| &entry.key);
        load_matching_key(
            self.get_client_key_path(client),
            expected,
            format!("client {client}"),
        )
    }
}

fn load_matching_key(
    path: PathBuf,
    expected: Option<&PublicKey>,
    identity: String,
) -> Result<SecretKey, ConfigError> {
    let key = load_key_file(&path)?;
    if expected.is_some_and(|expected| *expected != key.get_public_key()) {
        return Err(ConfigError::KeyMismatch { path, identity });
    }
    Ok(key)
}
