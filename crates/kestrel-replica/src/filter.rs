//! The extension points through which fault tests alter a replica's messages, its clock and its syncs.

use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Instant;

use kestrel_node::admission::AdmittedSubmission;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::client::ToClient;
use kestrel_protocol::message::peer::PeerMessage;

/// One message between the node and its links. A replica's messages to itself are not included.
#[derive(Clone, Debug)]
pub enum Traffic {
    FromPeer(ReplicaId, PeerMessage),
    /// Its write is already durable. A broadcast appears once per recipient.
    ToPeer(ReplicaId, PeerMessage),
    FromClient(AdmittedSubmission),
    /// Its write is already durable, and its MAC is computed afterwards.
    ToClient(ClientId, ToClient),
}

/// Runs under the node's lock, outside its gate. A deployed replica has no filter.
pub trait MessageFilter: Send {
    /// Appends to `output` whatever is to be delivered now instead of `traffic`.
    fn filter_traffic(&mut self, now: Instant, traffic: Traffic, output: &mut Vec<Traffic>);

    /// Returns whether it must see [`Traffic::ToClient`] now. Otherwise the answers take their usual path.
    fn affects_answers(&self) -> bool {
        true
    }

    /// Appends the held or invented messages that are due, and returns when it must be called again.
    fn release_traffic(&mut self, _now: Instant, _output: &mut Vec<Traffic>) -> Option<Instant> {
        None
    }
}

/// Faults of the replica's machine, which a test changes while it runs. A deployed replica has none.
#[derive(Debug, Default)]
pub struct MachineFaults {
    /// Added to the wall clock.
    pub clock_offset_us: AtomicI64,
    /// Each sync of the log begins this late. Lowering it ends the current delay too.
    pub sync_delay_us: AtomicU64,
}
