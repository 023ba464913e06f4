//! The connector thread: accepts and dials connections, and hands each link to the thread that serves it.
//!
//! Handshakes happen here, so that they do not delay a request. Of two replicas, the one with the
//! higher id dials.

use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{PublicKey, SecretKey};
use kestrel_protocol::ids::ReplicaId;
use kestrel_transport::{DialEvent, Dialer, Identity, Listener, RemoteAddress, Target};
use mio::{Events, Poll, Registry, Token};

use crate::error::ServerError;
use crate::event_backfill::{BackfillClient, BackfillServer, start_backfill};
use crate::shared::Shared;

/// The dialer of peer `N` uses token `N + 1`.
const LISTENER_TOKEN: Token = Token(1024);
const EVENTS_PER_TURN_MAX: usize = 256;

struct DialedPeer {
    id: ReplicaId,
    dialer: Dialer,
}

pub struct Connector {
    poll: Poll,
    listener: Listener,
    peers: Vec<DialedPeer>,
    backfill_clients: Vec<BackfillClient>,
}

impl Connector {
    pub fn bind(
        poll: Poll,
        address: SocketAddr,
        cluster: &Cluster,
        (id, key): (ReplicaId, &Arc<SecretKey>),
        replica_addresses: &[RemoteAddress],
    ) -> Result<Self, ServerError> {
        let replica_keys: Vec<_> = cluster
            .genesis
            .members
            .iter()
            .map(|member| member.replica_key)
            .collect();
        let create_peer = |peer: ReplicaId| {
            let index = peer.to_index();
            let target = Target::Peer {
                key: replica_keys[index],
                local_id: id,
                local_key: Arc::clone(key),
            };
            let dialer = Dialer::new(
                replica_addresses[index].clone(),
                target,
                cluster.id,
                Token(index + 1),
            );
            DialedPeer { id: peer, dialer }
        };
        let peers = (0..id.0).map(ReplicaId).map(create_peer).collect();
        let create_backfill_client = |(address, peer_key): (&RemoteAddress, &PublicKey)| {
            BackfillClient::new(
                address.clone(),
                Target::Backfill {
                    key: *peer_key,
                    local_id: id,
                    local_key: Arc::clone(key),
                },
            )
        };
        let backfill_clients = replica_addresses
            .iter()
            .zip(&replica_keys)
            .map(create_backfill_client)
            .collect();

        let identity = Identity::Replica {
            key: Arc::clone(key),
            replica_keys,
        };
        let listener = Listener::bind(
            address,
            identity,
            cluster.id,
            poll.registry(),
            LISTENER_TOKEN,
        )
        .map_err(|cause| ServerError::Listen { address, cause })?;
        Ok(Self {
            poll,
            listener,
            peers,
            backfill_clients,
        })
    }

    pub fn run(mut self, shared: &Shared) -> Result<(), ServerError> {
        let backfill_clients = mem::take(&mut self.backfill_clients);
        start_backfill(
            shared.streams.clone(),
            Arc::clone(&shared.identity.cluster),
            shared.identity.id,
            backfill_clients,
        )?;
        let mut backfill_server = BackfillServer::new(shared.streams.clone());
        let mut events = Events::with_capacity(EVENTS_PER_TURN_MAX);

        while !shared.is_stopping() {
            let peer_deadlines = self
                .peers
                .iter()
                .filter_map(|peer| peer.dialer.get_deadline());
            let deadline = peer_deadlines.chain(self.listener.get_deadline()).min();
            shared
                .connector
                .wait(&mut self.poll, &mut events, deadline)?;

            let now = Instant::now();
            self.accept_links(shared, &events, now);
            for link in self.listener.take_backfill_links() {
                if let Err(error) = backfill_server.add_link(link) {
                    tracing::warn!(%error, "cannot serve a backfill link");
                }
            }

            for peer in shared.connector.take_all() {
                if let Some(peer) = self.peers.get_mut(peer.to_index()) {
                    peer.dialer.disconnect(now);
                }
            }
            for peer in &mut self.peers {
                peer.poll(shared, self.poll.registry(), now)?;
            }
        }
        Ok(())
    }

    fn accept_links(&mut self, shared: &Shared, events: &Events, now: Instant) {
        let registry = self.poll.registry();
        let mut links = Vec::new();
        for event in events {
            if self.listener.owns(event.token()) {
                self.listener.handle_event(registry, event, now, &mut links);
            } else if let Some(index) = event.token().0.checked_sub(1) {
                self.peers[index].dialer.handle_event(event);
            }
        }
        self.listener.expire(registry, now);
        shared
            .metrics
            .record_refused_connections(self.listener.get_refusal_count());

        for link in links {
            match link.get_peer() {
                Some(peer) if peer > shared.identity.id => shared.peers.send_link(peer, link),
                Some(peer) => {
                    tracing::debug!(%peer, "closed a link from a peer that must not dial")
                }
                None => shared.clients.send_link(link),
            }
        }
    }
}

impl DialedPeer {
    fn poll(
        &mut self,
        shared: &Shared,
        registry: &Registry,
        now: Instant,
    ) -> Result<(), ServerError> {
        if let Some(DialEvent::Connected) = self.dialer.poll(registry, now) {
            let mut link = self
                .dialer
                .take_link()
                .expect("the dialer has just connected");
            link.deregister(registry)?;
            shared.peers.send_link(self.id, link);
        }
        Ok(())
    }
}
