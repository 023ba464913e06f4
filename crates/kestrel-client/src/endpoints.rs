//! Where a client finds the cluster.

use std::io;
use std::sync::Arc;

use kestrel_config::{Address, ClusterConfig};
use kestrel_protocol::cluster::Cluster;
use kestrel_transport::RemoteAddress;

#[derive(Clone)]
pub struct Endpoints {
    pub cluster: Arc<Cluster>,
    /// Indexed by replica id.
    pub replicas: Vec<Address>,
    /// If there are any, clients prefer them to direct links.
    pub relays: Vec<Address>,
}

impl Endpoints {
    pub fn from_config(config: &ClusterConfig) -> Self {
        Self {
            cluster: config.cluster.clone(),
            replicas: config.replica_addresses.clone(),
            relays: config.relay_addresses.clone(),
        }
    }

    /// Looks up the host names. One that fails is logged and retried later, unless no route to a quorum remains.
    pub(crate) fn resolve(self) -> io::Result<ResolvedEndpoints> {
        let (expected_count, actual_count) =
            (self.cluster.get_replica_count(), self.replicas.len());
        if actual_count != expected_count {
            return Err(io::Error::other(format!(
                "expected {expected_count} replica addresses, found {actual_count}"
            )));
        }
        let convert = |addresses: Vec<Address>| {
            addresses
                .into_iter()
                .map(RemoteAddress::from)
                .collect::<Vec<_>>()
        };
        let (relays, replicas) = (convert(self.relays), convert(self.replicas));
        let mut last_error = None;
        let mut count_resolved = |addresses: &[RemoteAddress]| {
            let errors = addresses
                .iter()
                .filter_map(|address| address.resolve().err());
            let errors = errors
                .inspect(|error| tracing::warn!(%error))
                .map(|error| last_error = Some(error));
            addresses.len() - errors.count()
        };
        let (relay_count, replica_count) = (count_resolved(&relays), count_resolved(&replicas));
        let has_route = relay_count > 0 || replica_count >= self.cluster.get_quorum_size();
        match last_error {
            Some(error) if !has_route => Err(error),
            _ => Ok(ResolvedEndpoints {
                cluster: self.cluster,
                replicas,
                relays,
            }),
        }
    }
}

pub(crate) struct ResolvedEndpoints {
    pub cluster: Arc<Cluster>,
    pub replicas: Vec<RemoteAddress>,
    pub relays: Vec<RemoteAddress>,
}
