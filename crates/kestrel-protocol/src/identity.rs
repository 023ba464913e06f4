//! One replica's membership in its cluster.

use std::sync::Arc;

use crate::cluster::Cluster;
use crate::crypto::Signer;
use crate::ids::ReplicaId;
use crate::signed::{Signable, Signed};

#[derive(Clone)]
pub struct Identity {
    pub cluster: Arc<Cluster>,
    pub id: ReplicaId,
    pub key: Arc<dyn Signer>,
}

impl Identity {
    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        Signed::sign(body, &self.cluster, self.id, &*self.key)
    }

    /// Iterates over the other replicas.
    pub fn iter_peers(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let own_id = self.id;
        self.cluster.iter_replicas().filter(move |id| *id != own_id)
    }
}
