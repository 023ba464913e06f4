//! The links between nodes and clients, and their faults.

use std::time::Duration;

use kestrel_protocol::crypto::Mac;
use kestrel_protocol::message::client::{ToClient, ToReplica};
use kestrel_protocol::message::peer::PeerMessage;
use rand::Rng;
use rand::rngs::SmallRng;

/// A node or a client, by index. Node `N` runs replica `N`, and the nodes after the last replica run twins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Endpoint {
    Node(usize),
    Client(usize),
}

#[derive(Clone, Debug)]
pub enum Payload {
    Peer(PeerMessage),
    ToReplica(ToReplica),
    ToClient(ToClient, Mac),
}

/// Groups the messages that have one role, so that a fault or a script can drop them together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    Proposal,
    Vote,
    LocalCommit,
    Timeout,
    ViewChange,
    NewView,
    Heartbeat,
    Fetch,
    History,
    Checkpoint,
    Chunk,
    Startup,
    Submission,
    Reply,
    Other,
}

impl Payload {
    pub fn get_kind(&self) -> MessageKind {
        use PeerMessage as Peer;
        match self {
            Self::Peer(Peer::Proposal(_) | Peer::ProposalHeader(_) | Peer::Equivocation(_)) => {
                MessageKind::Proposal
            }
            Self::Peer(Peer::Vote(_) | Peer::Stored(_)) => MessageKind::Vote,
            Self::Peer(Peer::LocalCommit(_)) | Self::ToClient(ToClient::LocalCommit(_), _) => {
                MessageKind::LocalCommit
            }
            Self::Peer(Peer::Timeout { .. } | Peer::TimeoutCertificate(_)) => MessageKind::Timeout,
            Self::Peer(Peer::ViewChange(_)) => MessageKind::ViewChange,
            Self::Peer(Peer::NewView(_)) => MessageKind::NewView,
            Self::Peer(Peer::Heartbeat(_)) => MessageKind::Heartbeat,
            Self::Peer(Peer::Fetch { .. }) => MessageKind::Fetch,
            Self::Peer(Peer::History(_)) => MessageKind::History,
            Self::Peer(Peer::CheckpointVote(_) | Peer::CheckpointOffer { .. }) => {
                MessageKind::Checkpoint
            }
            Self::Peer(Peer::ChunkRequest { .. } | Peer::Chunk { .. }) => MessageKind::Chunk,
            Self::Peer(Peer::StartupQuery { .. } | Peer::StartupAnswer(_)) => MessageKind::Startup,
            Self::Peer(Peer::Forward { .. }) | Self::ToReplica(ToReplica::Submit { .. }) => {
                MessageKind::Submission
            }
            Self::ToClient(ToClient::Reply(_), _) => MessageKind::Reply,
            _ => MessageKind::Other,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub source: Endpoint,
    pub target: Endpoint,
    pub payload: Payload,
}

/// The faults of one direction of one link. The default is a healthy link, which keeps its packets in order.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkFaults {
    /// The connection is down in both directions, and both ends learn of it.
    pub is_severed: bool,
    /// Every packet is dropped without notice.
    pub is_blocked: bool,
    pub blocked_kind: Option<MessageKind>,
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// Added to every packet.
    pub delay: Duration,
    /// Added to submissions and forwards, which other packets then overtake.
    pub submission_delay: Duration,
    /// Each packet is delayed by up to this much on its own, and so reordered.
    pub jitter: Duration,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    pub faults: LinkFaults,
    pub is_connected: bool,
    last_arrival: Duration,
}

pub(super) struct Network {
    node_count: usize,
    endpoint_count: usize,
    base_delay: Duration,
    links: Vec<Link>,
}

/// Returns a duration from zero to `limit`, in whole microseconds.
pub(super) fn generate_delay(random: &mut SmallRng, limit: Duration) -> Duration {
    Duration::from_micros(random.gen_range(0..=limit.as_micros() as u64))
}

impl Network {
    pub fn new(node_count: usize, client_count: usize, base_delay: Duration) -> Self {
        let endpoint_count = node_count + client_count;
        Self {
            node_count,
            endpoint_count,
            base_delay,
            links: vec![Link::default(); endpoint_count * endpoint_count],
        }
    }

    pub fn get_link(&mut self, source: Endpoint, target: Endpoint) -> &mut Link {
        let [source, target] = [source, target].map(|endpoint| match endpoint {
            Endpoint::Node(index) => index,
            Endpoint::Client(index) => self.node_count + index,
        });
        &mut self.links[source * self.endpoint_count + target]
    }

    pub fn clear_faults(&mut self) {
        self.links
            .iter_mut()
            .for_each(|link| link.faults = LinkFaults::default());
    }

    /// Returns when `packet` arrives and when its duplicate does, or `None` if it is lost.
    pub fn plan_arrivals(
        &mut self,
        now: Duration,
        packet: &Packet,
        random: &mut SmallRng,
    ) -> Option<(Duration, Option<Duration>)> {
        let base_delay = self.base_delay / 2 + generate_delay(random, self.base_delay / 2);
        let link = self.get_link(packet.source, packet.target);
        let faults = link.faults;
        let mut draw = |probability: f64| probability > 0.0 && random.gen_bool(probability);
        let is_kind_blocked = faults
            .blocked_kind
            .is_some_and(|kind| kind == packet.payload.get_kind());
        if !link.is_connected
            || faults.is_blocked
            || is_kind_blocked
            || draw(faults.loss_probability)
        {
            return None;
        }
        let is_duplicated = draw(faults.duplication_probability);
        link.last_arrival = link.last_arrival.max(now + base_delay + faults.delay);
        let mut arrival = link.last_arrival;
        if packet.payload.get_kind() == MessageKind::Submission {
            arrival += faults.submission_delay;
        }
        let mut add_jitter = || arrival + generate_delay(random, faults.jitter);
        Some((add_jitter(), is_duplicated.then(add_jitter)))
    }
}
