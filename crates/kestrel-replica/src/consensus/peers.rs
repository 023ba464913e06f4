//! The links to the other replicas.

use std::fmt::Display;

use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_transport::Link;
use mio::event::Event;
use mio::{Registry, Token};

use crate::shared::Shared;

pub struct PeerLinks<'a> {
    shared: &'a Shared,
    /// Indexed by replica id. The link of replica `N` has token `N + 1`.
    links: Vec<Option<Link>>,
    /// The connections and disconnections that the state machine has not yet been told of.
    pub changes: Vec<(ReplicaId, bool)>,
}

impl<'a> PeerLinks<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        Self {
            shared,
            links: shared.cluster.iter_replicas().map(|_| None).collect(),
            changes: Vec::new(),
        }
    }

    /// Installs `link`. An earlier link to `peer` is half-open, since the peer has dialed again, and is dropped.
    pub fn insert(&mut self, peer: ReplicaId, mut link: Link, registry: &Registry) {
        let result = link.register(registry, Token(peer.to_index() + 1));
        self.links[peer.to_index()] = Some(link);
        self.changes.push((peer, true));
        tracing::info!(%peer, "connected");
        if let Err(error) = result {
            self.close(peer, &error);
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Some(link) = event
            .token()
            .0
            .checked_sub(1)
            .and_then(|index| self.links[index].as_mut())
        {
            link.handle_event(event);
        }
    }

    pub fn has_input(&self) -> bool {
        !self.changes.is_empty() || self.links.iter().flatten().any(Link::has_input)
    }

    pub fn count_connected(&self) -> usize {
        self.links.iter().flatten().count()
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.links
            .iter()
            .flatten()
            .map(Link::get_unsent_bytes)
            .sum()
    }

    /// Returns the next message from `peer`, with its encoded size.
    pub fn receive(&mut self, peer: ReplicaId) -> Option<(PeerMessage, usize)> {
        let link = self.links[peer.to_index()]
            .as_mut()
            .filter(|link| link.has_input())?;
        match link
            .receive_frame()
            .map(|frame| frame.map(|frame| (codec::decode(frame), frame.len())))
        {
            Ok(None) => {}
            Ok(Some((Ok(message), size))) => return Some((message, size)),
            Ok(Some((Err(error), _))) => self.close(peer, &error),
            Err(error) => self.close(peer, &error),
        }
        None
    }

    /// Queues `message` if `peer` is connected. A full backlog closes the link, and the peer later fetches.
    pub fn queue(&mut self, peer: ReplicaId, message: &PeerMessage) {
        if let Some(Some(link)) = self.links.get_mut(peer.to_index())
            && let Err(error) = link.queue_message(message)
        {
            self.close(peer, &error);
        }
    }

    pub fn flush(&mut self, peer: ReplicaId) {
        if let Some(Some(link)) = self.links.get_mut(peer.to_index())
            && link.get_unsent_bytes() > 0
            && let Err(error) = link.flush()
        {
            self.close(peer, &error);
        }
    }

    pub fn flush_all(&mut self) {
        self.shared
            .cluster
            .iter_replicas()
            .for_each(|peer| self.flush(peer));
    }

    fn close(&mut self, peer: ReplicaId, error: &dyn Display) {
        tracing::warn!(%peer, %error, "disconnected");
        self.links[peer.to_index()] = None;
        self.changes.push((peer, false));
        self.shared.metrics.peer_disconnections.inc();
        self.shared.connector.send(peer);
    }
}
