//! The primary's count of the envelopes whose MACs the backups have found invalid (rule A2).
//!
//! The primary cannot check a backup's MAC, and a backup can lie. So a client is charged only for as many envelopes as
//! `f + 1` backups have reported. Fewer slow backups delay no quorum.

use foldhash::HashMap;

use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::relay::PerReplica;

#[derive(Default)]
struct ClientReports {
    /// Indexed by replica id.
    reported_counts: PerReplica<u32>,
    charged_count: u32,
}

/// The reports of one view. The caller passes only registered clients, which bounds the entries.
#[derive(Default)]
pub(super) struct MacReports {
    clients: HashMap<ClientId, ClientReports>,
}

impl MacReports {
    /// Notes that an envelope of `client` has come from a backup, which can have altered its MACs.
    pub fn exempt_envelope(&mut self, client: ClientId) {
        let reports = self.clients.entry(client).or_default();
        reports.charged_count = reports.charged_count.saturating_add(1);
    }

    /// Adds `sender`'s report of `envelope_count` envelopes, and returns how many more `client` must be charged for. A
    /// quorum needs every backup but `f`, so the `unavailable` ones count as having reported everything.
    pub fn add_report(
        &mut self,
        sender: ReplicaId,
        client: ClientId,
        envelope_count: u16,
        unavailable: ReplicaSet,
        cluster: &Cluster,
    ) -> u32 {
        let reports = self.clients.entry(client).or_default();
        reports
            .reported_counts
            .resize(cluster.get_replica_count(), 0);
        let sender_count =
            reports.reported_counts[sender.to_index()].saturating_add(envelope_count.into());
        reports.reported_counts[sender.to_index()] = sender_count;

        let mut counts = reports.reported_counts.clone();
        for replica in unavailable.iter() {
            counts[replica.to_index()] = u32::MAX;
        }
        counts.sort_unstable_by(|left, right| right.cmp(left));
        let confirmed_count = counts[cluster.get_fault_limit()].min(sender_count);
        let uncharged_count = confirmed_count.saturating_sub(reports.charged_count);
        reports.charged_count += uncharged_count;
        uncharged_count
    }
}
