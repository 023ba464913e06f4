//! The extension point through which fault tests drop, delay or alter a replica's messages.

use std::time::Instant;

use kestrel_protocol::admission::AdmittedSubmission;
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

    /// Appends the held or invented messages that are due, and returns when it must be called again.
    fn release_traffic(&mut self, _now: Instant, _output: &mut Vec<Traffic>) -> Option<Instant> {
        None
    }
}
