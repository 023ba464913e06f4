//! Where a client finds the cluster.

use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use kestrel_config::{Address, ClusterConfig, ConfigurationFiles, is_development_cluster};
use kestrel_labels::LabelCipher;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{PublicKey, Signer};
use kestrel_protocol::ids::ClientId;
use kestrel_transport::{ConfigurationSource, RemoteAddress, Target, update_replica_addresses};

/// Longest time for one exchange while a client fetches a configuration before its start.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// The identity of a cluster, and the addresses of its replicas and relays.
#[derive(Clone)]
pub struct Endpoints {
    /// The keys against which the client verifies replies.
    pub cluster: Arc<Cluster>,
    /// Indexed by replica id.
    pub replicas: Vec<Address>,
    /// Relays for the clients of all firms. If there are any, they replace `firm_relays`.
    pub relays: Vec<Address>,
    /// Indexed by firm. A client prefers the relays of its own firm to direct links, and uses no other firm's.
    pub firm_relays: Vec<Vec<Address>>,
    /// Where the client stores each change of members. It does not start unless it may write there. Without it,
    /// a later process begins with the members of `cluster`.
    pub configuration_files: Option<ConfigurationFiles>,
}

impl Endpoints {
    /// Returns the endpoints that `cluster.toml` lists.
    pub fn from_config(config: &ClusterConfig) -> Self {
        if let Some(warning) = &config.relay_warning {
            tracing::warn!("{warning}");
        }
        Self {
            cluster: config.cluster.clone(),
            replicas: config.replica_addresses.clone(),
            relays: config.relay_addresses.clone(),
            firm_relays: config.firm_relay_addresses.clone(),
            configuration_files: config.configuration_files.clone(),
        }
    }

    /// Returns the cipher for the labels of `client`. It finds other clients' label keys beside `cluster.toml`.
    pub fn create_label_cipher(&self, client: ClientId, key: Arc<dyn Signer>) -> LabelCipher {
        let directory = self
            .configuration_files
            .as_ref()
            .map(ConfigurationFiles::get_cluster_directory);
        LabelCipher::new(self.cluster.clone(), client, key, directory)
    }

    /// Fetches and stores the changes of members that `cluster` lacks, and returns whether there were any. It blocks,
    /// and `timeout` limits each exchange. A running client does this by itself.
    pub fn fetch_configurations(&self, timeout: Duration) -> bool {
        self.to_source().fetch_chain(&[], timeout)
    }

    /// Returns the replicas at the addresses of the latest known configuration.
    pub(crate) fn to_source(&self) -> ConfigurationSource {
        let replicas = Vec::from_iter(self.replicas.iter().cloned().map(RemoteAddress::from));
        update_replica_addresses(&self.cluster, &replicas);
        ConfigurationSource {
            cluster: self.cluster.clone(),
            replicas,
            files: self.configuration_files.clone(),
        }
    }

    /// Fails unless the client knows every eviction that an earlier process has learned, and can store a later one.
    fn check_configuration_files(&self) -> io::Result<()> {
        let Some(files) = &self.configuration_files else {
            return Ok(());
        };
        files.check_permissions().map_err(io::Error::other)?;
        if files.find_missing_configuration(&self.cluster).is_some() {
            let relays = self.relays.iter().chain(self.firm_relays.iter().flatten());
            let relays = Vec::from_iter(relays.cloned().map(RemoteAddress::from));
            self.to_source().fetch_chain(&relays, FETCH_TIMEOUT);
        }
        match files.find_missing_configuration(&self.cluster) {
            Some(path) => Err(io::Error::other(format!(
                "{} names a change of members that could not be stored, and no replica or relay serves it",
                path.display()
            ))),
            None => Ok(()),
        }
    }

    /// Waits until enough host names have been looked up for a route to a quorum. The other lookups continue.
    pub(crate) fn resolve(self) -> io::Result<ResolvedEndpoints> {
        let (expected_count, actual_count) =
            (self.cluster.get_replica_count(), self.replicas.len());
        if actual_count != expected_count {
            return Err(io::Error::other(format!(
                "expected {expected_count} replica addresses, found {actual_count}"
            )));
        }
        self.check_configuration_files()?;
        let convert = |addresses: Vec<Address>| {
            addresses
                .into_iter()
                .map(RemoteAddress::from)
                .collect::<Vec<_>>()
        };
        let replicas = self.to_source().replicas;
        let relays = convert(self.relays);
        // The dialers look up a firm's relays on first use, because those of other firms need not resolve on this host.
        if self.firm_relays.iter().all(Vec::is_empty) {
            wait_for_route(&replicas, &relays, self.cluster.get_quorum_size())?;
        }
        Ok(ResolvedEndpoints {
            is_development: is_development_cluster(&self.cluster),
            cluster: self.cluster,
            replicas,
            shared_relays: relays,
            firm_relays: self.firm_relays.into_iter().map(convert).collect(),
        })
    }
}

/// Looks up all names in parallel, until one of `relays` or `quorum_size` of `replicas` have an address.
fn wait_for_route(
    replicas: &[RemoteAddress],
    relays: &[RemoteAddress],
    quorum_size: usize,
) -> io::Result<()> {
    let (sender, results) = mpsc::channel();
    for (addresses, replica_count) in [(replicas, 1), (relays, quorum_size)] {
        for address in addresses {
            let address = address.clone();
            let (sender, is_host_name) = (sender.clone(), address.is_host_name());
            let resolve_address = move || {
                let result = address
                    .resolve()
                    .inspect_err(|error| tracing::warn!(%error));
                _ = sender.send(result.map(|()| replica_count));
            };
            if is_host_name {
                thread::Builder::new()
                    .name("resolver".to_owned())
                    .spawn(resolve_address)?;
            } else {
                resolve_address();
            }
        }
    }
    drop(sender);

    let mut reachable_count = 0;
    let mut last_error = None;
    for result in results {
        reachable_count += result
            .map_err(|error| last_error = Some(error))
            .unwrap_or(0);
        if reachable_count >= quorum_size {
            return Ok(());
        }
    }
    Err(last_error.expect("all replicas together are a quorum"))
}

pub(crate) struct ResolvedEndpoints {
    pub cluster: Arc<Cluster>,
    pub replicas: Vec<RemoteAddress>,
    /// If it is set, relays are not authenticated.
    is_development: bool,
    shared_relays: Vec<RemoteAddress>,
    firm_relays: Vec<Vec<RemoteAddress>>,
}

impl ResolvedEndpoints {
    /// Returns the current key of the firm of `client`, or `None` if its relays need no certificate.
    pub fn get_relay_certifier(&self, client: ClientId) -> Option<PublicKey> {
        if self.is_development {
            return None;
        }
        let firm = self.cluster.find_firm(client)?;
        Some(
            self.cluster.get_latest_membership().entries[firm.to_index()]
                .member
                .firm_key,
        )
    }

    /// Returns what the relay at `index` of [`Self::get_relays`] must prove to `client`.
    pub fn get_relay_target(&self, client: ClientId, index: usize) -> Target {
        match self.get_relay_certifier(client) {
            Some(firm_key) => Target::Relay {
                firm_key,
                address: self.get_relays(client)[index].get_address(),
            },
            None => Target::DevelopmentRelay,
        }
    }

    /// Returns the only relays that `client` may use.
    pub fn get_relays(&self, client: ClientId) -> &[RemoteAddress] {
        let firm = self.cluster.find_firm(client);
        // Without `firm`, no key can certify a relay.
        if !self.shared_relays.is_empty() && (self.is_development || firm.is_some()) {
            return &self.shared_relays;
        }
        firm.and_then(|firm| self.firm_relays.get(firm.to_index()))
            .map_or(&[], Vec::as_slice)
    }
}
