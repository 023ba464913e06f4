//! Ends a stalled subscription whose handshakes keep failing because of another wire version, cluster id or key.

use std::time::Duration;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::stream::StreamError;
use kestrel_transport::RemoteAddress;

/// Time for which a mismatch must last. A client fetches the configurations that explain a new key well within it.
const MISMATCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Names the first of `addresses` whose latest handshake has found a mismatch.
pub fn describe_mismatch(addresses: &[RemoteAddress]) -> Option<String> {
    addresses.iter().find_map(|address| {
        let mismatch = address.get_mismatch()?;
        Some(format!("cannot connect to {address}: {mismatch}"))
    })
}

#[derive(Default)]
pub struct MismatchMonitor {
    start_time: Option<Duration>,
}

impl MismatchMonitor {
    /// Call it whenever the subscription advances.
    pub fn reset_timer(&mut self) {
        self.start_time = None;
    }

    /// Call it while the subscription stalls. `addresses` are those of the replicas, followed by the client's relays.
    /// The mismatch must be that of `f + 1` replicas, so that faulty ones end no subscription, or of every relay.
    pub fn check_addresses(
        &mut self,
        cluster: &Cluster,
        addresses: &[RemoteAddress],
        now: Duration,
    ) -> Result<(), StreamError> {
        let (replicas, relays) = addresses.split_at(cluster.get_replica_count());
        let mismatch_count = replicas
            .iter()
            .filter_map(RemoteAddress::get_mismatch)
            .count();
        let description = if mismatch_count > cluster.get_fault_limit() {
            describe_mismatch(replicas)
        } else {
            describe_mismatch(relays)
                .filter(|_| relays.iter().all(|relay| relay.get_mismatch().is_some()))
        };

        match description {
            Some(description) if now >= *self.start_time.get_or_insert(now) + MISMATCH_TIMEOUT => {
                return Err(StreamError::Mismatch(description));
            }
            Some(_) => {}
            None => self.reset_timer(),
        }
        Ok(())
    }
}
