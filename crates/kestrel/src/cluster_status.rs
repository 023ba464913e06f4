//! The state of the whole cluster, from each replica's report about itself.

use std::io;
use std::time::Duration;

use kestrel_client::Endpoints;
use kestrel_config::{Address, ClusterConfig};
use kestrel_protocol::ids::{ReplicaId, View};
use kestrel_protocol::status::{ReplicaState, ReplicaStatus};

/// Long enough for a handshake on a loaded machine, and short enough that a paused replica barely delays a query.
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ClusterStatus {
    /// Indexed by replica id.
    pub replicas: Vec<io::Result<ReplicaStatus>>,
    /// Where each replica is, in the latest configuration.
    pub addresses: Vec<Address>,
    /// The highest view that `f + 1` replicas have reached, which no group of liars can raise. If fewer answer, it
    /// is the lowest reported view.
    pub view: Option<View>,
    pub primary: Option<ReplicaId>,
    pub quorum_size: usize,
}

impl ClusterStatus {
    pub fn query_replicas(config: &ClusterConfig, timeout: Duration) -> Self {
        let replicas = kestrel_client::query_status(&Endpoints::from_config(config), timeout);
        let mut views: Vec<View> = replicas
            .iter()
            .flatten()
            .map(|status| status.view)
            .collect();
        views.sort_unstable();
        let view = views
            .get(
                views
                    .len()
                    .saturating_sub(config.cluster.get_fault_limit() + 1),
            )
            .copied();
        let primary = view.map(|view| config.cluster.get_primary(view));
        Self {
            replicas,
            addresses: config.list_latest_addresses(),
            view,
            primary,
            quorum_size: config.cluster.get_quorum_size(),
        }
    }

    /// Iterates over the ids of the replicas that are in `state`.
    pub fn iter_replicas_in(&self, state: ReplicaState) -> impl Iterator<Item = ReplicaId> {
        let entries = (0..).map(ReplicaId).zip(&self.replicas);
        entries
            .filter(move |(_, entry)| entry.as_ref().is_ok_and(|status| status.state == state))
            .map(|(id, _)| id)
    }

    pub fn count_active(&self) -> usize {
        self.iter_replicas_in(ReplicaState::Active).count()
    }

    pub fn has_quorum(&self) -> bool {
        self.count_active() >= self.quorum_size
    }

    /// Returns a clause such as "4 of 7 replicas are active, and a quorum is 5".
    pub fn describe_quorum(&self) -> String {
        let (active_count, replica_count) = (self.count_active(), self.replicas.len());
        format!(
            "{active_count} of {replica_count} replicas are active, and a quorum is {}",
            self.quorum_size
        )
    }
}
