//! `cluster.toml`: the public data that all firms and clients share.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use kestrel_book::{BookConfiguration, check_offset_sign};
pub use kestrel_protocol::cluster::DEVELOPMENT_NAME;
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::crypto::{Ed25519Verifier, PublicKey};
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::quota::Quotas;
use serde::{Deserialize, Serialize};

use crate::address::Address;
use crate::configurations::{ConfigurationFiles, FirmAddresses};
use crate::error::ConfigError;
use crate::files::{read_text, write_public_file};
use crate::keys::public_key_text;
use crate::toml_text::TomlText;

/// Version of the format of `cluster.toml`.
pub const CLUSTER_FILE_VERSION: u32 = 3;
/// The version without `[quotas]`.
const INITIAL_FILE_VERSION: u32 = 1;
/// The first version whose `time_zone` is refused for a misleading sign. An older file's cluster id depends on its rule.
const CHECKED_TIME_ZONE_FILE_VERSION: u32 = 3;

const HEADER_COMMENT: &str = "\
# A Kestrel cluster. This file holds public data only.
# Addresses and relays may be edited. Any other change defines a different cluster.
";

const UNUSED_RELAYS_WARNING: &str = "the top-level `relays` of cluster.toml are not used, because they may belong to \
    another firm; move your own firm's relays to `relays` in its [[replicas]] entry";

/// The content of `cluster.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    pub version: u32,
    pub name: String,
    /// Relays for the clients of all firms. Only a development cluster uses them, because a relay reads its orders.
    #[serde(default)]
    pub relays: Vec<Address>,
    #[serde(default)]
    pub limits: Limits,
    /// The initial quotas of each firm.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quotas: Option<Quotas>,
    #[serde(default)]
    pub book: BookConfiguration,
    pub replicas: Vec<ReplicaEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub clients: Vec<ClientEntry>,
}

/// One firm and its replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaEntry {
    pub id: ReplicaId,
    /// Serves both peers and clients.
    pub address: Address,
    #[serde(with = "public_key_text")]
    pub replica_key: PublicKey,
    #[serde(with = "public_key_text")]
    pub firm_key: PublicKey,
    /// The relays that this firm trusts with its clients' orders.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<Address>,
}

/// A client that is registered in the genesis state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientEntry {
    pub id: ClientId,
    pub firm: ReplicaId,
    #[serde(with = "public_key_text")]
    pub key: PublicKey,
}

/// A validated cluster with its network addresses.
#[derive(Clone)]
pub struct ClusterConfig {
    pub cluster: Arc<Cluster>,
    /// The `version` of `cluster.toml`, which shows the release that has created the cluster.
    pub file_version: u32,
    /// Indexed by replica id.
    /// They are those of `cluster.toml`: see [`Self::list_latest_addresses`].
    pub replica_addresses: Vec<Address>,
    /// The relays of all clients. It is empty except in a development cluster.
    pub relay_addresses: Vec<Address>,
    /// The relays that each firm names, indexed by firm.
    pub firm_relay_addresses: Vec<Vec<Address>>,
    /// Set if the file lists relays that no client uses, because no firm names them.
    pub relay_warning: Option<String>,
    /// Where later configurations are stored. It is `None` unless the cluster was read from a file.
    pub configuration_files: Option<ConfigurationFiles>,
    pub book: BookConfiguration,
}

/// Returns whether `kestrel cluster init` has created `cluster`, so that one party holds the keys of all its firms.
pub fn is_development_cluster(cluster: &Cluster) -> bool {
    // Both values are part of the cluster id, and `kestrel cluster assemble` never accepts any symbol.
    cluster.genesis.name == DEVELOPMENT_NAME
        && BookConfiguration::decode(&cluster.genesis.application)
            .is_ok_and(|book| book.accepts_any_symbol)
}

impl ClusterFile {
    /// Parses the file at `path`, without validating the cluster.
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }

        if matches!(path.try_exists(), Ok(false)) {
            return Err(ConfigError::MissingCluster(path.to_owned()));
        }
        let text = &read_text(path)?;
        let source = TomlText { path, text };
        let (clients, remainder) = source.parse_table_array("clients");
        let parsed = clients.and_then(|clients| {
            let file: Self = source.parse_ranges(&remainder)?;
            match (clients.is_empty(), file.clients.is_empty()) {
                (true, _) => Ok(file),
                (false, true) => Ok(Self { clients, ..file }),
                (false, false) => Err(ConfigError::from_reason(
                    path,
                    "it defines `clients` also outside its [[clients]] tables",
                )),
            }
        });

        // A file of another version may have other fields, and the version is then the cause to report.
        let version = parsed.as_ref().map(|file| file.version).ok();
        match version.or_else(|| {
            source
                .parse_ranges::<Header>(&remainder)
                .ok()
                .map(|header| header.version)
        }) {
            Some(INITIAL_FILE_VERSION..=CLUSTER_FILE_VERSION) | None => parsed,
            Some(version) => Err(ConfigError::from_reason(
                path,
                format!(
                    "it has format version {version}, and this program reads versions {INITIAL_FILE_VERSION} to {CLUSTER_FILE_VERSION}"
                ),
            )),
        }
    }

    /// Returns the canonical text of the file.
    pub fn to_toml(&self) -> Result<String, ConfigError> {
        let text =
            toml::to_string(self).map_err(|error| ConfigError::InvalidOption(error.to_string()))?;
        Ok(format!("{HEADER_COMMENT}{text}"))
    }

    /// Creates the file at `path`. It fails if `path` exists.
    pub fn write(&self, path: &Path) -> Result<(), ConfigError> {
        write_public_file(path, &self.to_toml()?)
    }

    /// Validates the cluster, or returns the reason why it is invalid.
    pub fn to_config(&self) -> Result<ClusterConfig, String> {
        if self.quotas.is_some() == (self.version == INITIAL_FILE_VERSION) {
            return Err(format!(
                "a file of version {INITIAL_FILE_VERSION} has no [quotas], and one of a later version needs them; \
                 a running cluster changes its quotas with `kestrel firm approve quotas`"
            ));
        }

        let mut addresses = BTreeSet::new();
        for (index, replica) in self.replicas.iter().enumerate() {
            if replica.id.to_index() != index {
                return Err(format!(
                    "replica ids must count from 0: expected id {index}, found {}",
                    replica.id
                ));
            }
            if !addresses.insert(&replica.address) {
                return Err(format!(
                    "replica {index} repeats the address {}",
                    replica.address
                ));
            }
        }
        let to_member = |entry: &ReplicaEntry| Member {
            replica_key: entry.replica_key,
            firm_key: entry.firm_key,
        };
        let to_client = |entry: &ClientEntry| GenesisClient {
            id: entry.id,
            firm: entry.firm,
            key: entry.key,
        };
        let genesis = Genesis {
            name: self.name.clone(),
            members: self.replicas.iter().map(to_member).collect(),
            clients: self.clients.iter().map(to_client).collect(),
            limits: self.limits,
            application: self.book.encode(),
            quotas: self.quotas,
        };
        BookConfiguration::decode(&genesis.application)
            .map_err(|error| format!("[book]: {error}"))?;
        if let Some(rules) = &self.book.market
            && self.version >= CHECKED_TIME_ZONE_FILE_VERSION
        {
            check_offset_sign(&rules.schedule.time_zone)
                .map_err(|reason| format!("time_zone {reason}"))?;
        }
        let cluster =
            Cluster::new(genesis, Arc::new(Ed25519Verifier)).map_err(|error| error.to_string())?;
        let is_development = is_development_cluster(&cluster);
        let has_unused_relays = !is_development && !self.relays.is_empty();
        Ok(ClusterConfig {
            cluster: Arc::new(cluster),
            file_version: self.version,
            replica_addresses: self
                .replicas
                .iter()
                .map(|replica| replica.address.clone())
                .collect(),
            relay_addresses: if is_development {
                self.relays.clone()
            } else {
                Vec::new()
            },
            firm_relay_addresses: self
                .replicas
                .iter()
                .map(|replica| replica.relays.clone())
                .collect(),
            relay_warning: has_unused_relays.then(|| UNUSED_RELAYS_WARNING.to_owned()),
            configuration_files: None,
            book: self.book.clone(),
        })
    }
}

impl ClusterConfig {
    /// Reads and validates the `cluster.toml` at `path`, and the later configurations that are stored beside it.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config = ClusterFile::read(path)?
            .to_config()
            .map_err(|reason| ConfigError::from_reason(path, reason))?;

        let files = ConfigurationFiles::from_cluster_path(path);
        files.load_chain(&config.cluster)?;
        config.configuration_files = Some(files);
        config.update_addresses();
        Ok(config)
    }

    /// Returns each replica's address in the latest known configuration.
    pub fn list_latest_addresses(&self) -> Vec<Address> {
        let get_address = |(firm, initial_address): (ReplicaId, &Address)| {
            FirmAddresses::find_latest(&self.cluster, firm)
                .map_or_else(|| initial_address.clone(), |latest| latest.replica)
        };
        (self.cluster.iter_replicas())
            .zip(&self.replica_addresses)
            .map(get_address)
            .collect()
    }

    /// Gives each firm without relays those that the latest known configuration names. The relays in `cluster.toml` take
    /// precedence, so that a firm can leave a relay without an approval.
    pub fn update_addresses(&mut self) {
        for firm in self.cluster.iter_replicas() {
            if self.firm_relay_addresses[firm.to_index()].is_empty()
                && let Some(addresses) = FirmAddresses::find_latest(&self.cluster, firm)
            {
                self.firm_relay_addresses[firm.to_index()] = addresses.relays;
            }
        }
    }

    /// Returns the public keys of `replica` in the latest known configuration, or an error that names the valid ids.
    pub fn get_member(&self, replica: ReplicaId) -> Result<Member, ConfigError> {
        let entries = &self.cluster.get_latest_membership().entries;
        entries
            .get(replica.to_index())
            .map(|member_entry| member_entry.member)
            .ok_or(ConfigError::UnknownReplica {
                id: replica.0,
                replica_count: entries.len(),
            })
    }
}
