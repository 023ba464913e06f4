//! The node's status, as the other threads read it.

use std::time::{Duration, Instant};

use kestrel_protocol::status::{Impairment, ReplicaState, ReplicaStatus};
use parking_lot::Mutex;

/// The peer thread publishes the status at least once per heartbeat. After this long the node counts as hung.
const STATUS_AGE_MAX: Duration = Duration::from_secs(3);

pub struct PublishedStatus(Mutex<(ReplicaStatus, Instant)>);

impl PublishedStatus {
    pub fn new(status: ReplicaStatus) -> Self {
        Self(Mutex::new((status, Instant::now())))
    }

    pub fn publish_status(&self, status: ReplicaStatus) {
        *self.0.lock() = (status, Instant::now());
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let (mut status, published_at) = self.0.lock().clone();
        if published_at.elapsed() > STATUS_AGE_MAX {
            status.state = ReplicaState::Impaired;
            status.impairment = Some(Impairment::HungNode);
            status.waiting_for = Some(format!("a repair: {}", Impairment::HungNode));
        }
        status
    }
}
