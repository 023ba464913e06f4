//! The connector thread: accepts and dials connections, and hands each link to the thread that serves it.
//!
//! Handshakes happen here, so that they do not delay a request. Of two replicas, the one with the
//! higher id dials.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{SecretKey, Signer};
use kestrel_protocol::identity::Identity as ReplicaIdentity;
use kestrel_protocol::ids::ReplicaId;
use kestrel_stream::StreamService;
use kestrel_transport::{
    ConfigurationFollower, ConfigurationSource, DialEvent, Dialer, Identity, Listener, Target,
};
use mio::{Events, Poll, Registry, Token};

use crate::clients::ClientQueues;
use crate::error::ServerError;
use crate::event_backfill::{BackfillServer, start_backfill};
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::peers::PeerLinks;
use crate::shutdown::Shutdown;

/// The dialer of peer `N` uses token `N + 1`.
const LISTENER_TOKEN: Token = Token(1024);
const EVENTS_PER_TURN_MAX: usize = 256;
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_millis(250);

struct DialedPeer {
    id: ReplicaId,
    dialer: Dialer,
}

/// What the connector thread is given.
pub struct ConnectorContext {
    /// Receives each peer whose link has closed.
    pub mailbox: Arc<Mailbox<ReplicaId>>,
    pub peers: Arc<PeerLinks>,
    pub clients: Arc<ClientQueues>,
    pub streams: StreamService,
    pub identity: ReplicaIdentity,
    pub metrics: Arc<Metrics>,
    pub shutdown: Arc<Shutdown>,
}

pub struct Connector {
    poll: Poll,
    listener: Listener,
    key: Arc<SecretKey>,
    peers: Vec<DialedPeer>,
    follower: ConfigurationFollower,
    /// When to check next whether the peers still accept this replica's configuration.
    quorum_check_time: Instant,
}

fn create_identity(cluster: &Cluster, key: &Arc<SecretKey>) -> Identity {
    let membership = cluster.get_latest_membership();
    let entries = membership.entries.iter();
    Identity::Replica {
        key: Arc::clone(key),
        replica_keys: entries
            .map(|member_entry| member_entry.member.replica_key)
            .collect(),
    }
}

fn create_target(context: &ConnectorContext, peer: ReplicaId, key: &Arc<SecretKey>) -> Target {
    let peer_key = context.identity.cluster.get_replica_key(peer);
    Target::Peer {
        key: peer_key.expect("the peer id is in range"),
        local_id: context.identity.id,
        local_key: Arc::clone(key),
    }
}

impl Connector {
    pub fn bind(
        poll: Poll,
        address: SocketAddr,
        source: ConfigurationSource,
        key: Arc<SecretKey>,
        context: &ConnectorContext,
    ) -> Result<Self, ServerError> {
        let cluster = &context.identity.cluster;
        let mailbox = Arc::clone(&context.mailbox);
        let follower = ConfigurationFollower::new(source, move || mailbox.wake());

        let create_peer = |peer: ReplicaId| {
            let dialer = Dialer::new(
                follower.get_source().replicas[peer.to_index()].clone(),
                create_target(context, peer, &key),
                cluster.id,
                Token(peer.to_index() + 1),
            );
            DialedPeer { id: peer, dialer }
        };
        let peers = (0..context.identity.id.0)
            .map(ReplicaId)
            .map(create_peer)
            .collect();

        let mut listener = Listener::bind(
            address,
            create_identity(cluster, &key),
            cluster.id,
            poll.registry(),
            LISTENER_TOKEN,
        )
        .map_err(|cause| ServerError::Listen { address, cause })?;
        listener.serve_configurations(Arc::clone(cluster));
        Ok(Self {
            poll,
            listener,
            key,
            peers,
            follower,
            quorum_check_time: Instant::now() + QUORUM_CHECK_INTERVAL,
        })
    }

    pub fn run(mut self, context: &ConnectorContext) -> Result<(), ServerError> {
        self.follower.get_source().store_chain();
        start_backfill(
            context.streams.clone(),
            &context.identity,
            &self.key,
            &self.follower.get_source().replicas,
        )?;
        let mut backfill_server = BackfillServer::new(
            context.streams.clone(),
            Arc::clone(&context.identity.cluster),
        );
        let mut events = Events::with_capacity(EVENTS_PER_TURN_MAX);

        while !context.shutdown.is_requested() {
            let peer_deadlines = self
                .peers
                .iter()
                .filter_map(|peer| peer.dialer.get_deadline());
            let deadline = peer_deadlines
                .chain(self.listener.get_deadline())
                .fold(self.quorum_check_time, Instant::min);
            context
                .mailbox
                .wait(&mut self.poll, &mut events, Some(deadline))?;

            let now = Instant::now();
            let configuration_number = context.identity.cluster.get_configuration_number();
            self.follow_configurations(context, now)?;
            self.accept_links(context, &events, now);
            for link in self.listener.take_backfill_links() {
                if let Err(error) = backfill_server.add_link(link, configuration_number) {
                    tracing::warn!(%error, "cannot serve a backfill link");
                }
            }

            for peer in context.mailbox.take_all() {
                if let Some(peer) = self.peers.get_mut(peer.to_index()) {
                    peer.dialer.disconnect(now);
                }
            }
            for peer in &mut self.peers {
                peer.poll(context, self.poll.registry(), now)?;
            }
        }
        Ok(())
    }

    /// Locks out the keys that a new configuration has evicted. Without links to a quorum this replica may have missed
    /// configurations, which its peers otherwise send it, so it fetches them.
    fn follow_configurations(
        &mut self,
        context: &ConnectorContext,
        now: Instant,
    ) -> Result<(), ServerError> {
        let cluster = &context.identity.cluster;
        if now >= self.quorum_check_time {
            self.quorum_check_time = now + QUORUM_CHECK_INTERVAL;
            let peers = context.identity.iter_peers();
            let link_count = peers
                .filter(|peer| context.peers.is_connected(*peer))
                .count();
            if link_count + 1 < cluster.get_quorum_size() {
                self.follower.request_update(&[], now);
            }
        }

        let Some(previous_number) = self.follower.take_change() else {
            return Ok(());
        };
        self.listener
            .set_identity(create_identity(cluster, &self.key));
        for peer in context.identity.iter_peers() {
            if cluster.is_replaced_after(peer, previous_number) {
                context.peers.evict_peer(peer);
                if let Some(dialed) = self.peers.get_mut(peer.to_index()) {
                    dialed
                        .dialer
                        .set_target(create_target(context, peer, &self.key));
                }
            }
        }
        self.follower.get_source().store_chain();

        if cluster.get_replica_key(context.identity.id) == Some(self.key.get_public_key()) {
            Ok(())
        } else {
            Err(ServerError::Evicted(cluster.get_configuration_number()))
        }
    }

    fn accept_links(&mut self, context: &ConnectorContext, events: &Events, now: Instant) {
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
        context
            .metrics
            .record_refused_connections(self.listener.get_refusal_count());

        for link in links {
            match link.get_peer() {
                Some(peer) if peer > context.identity.id => context.peers.send_link(peer, link),
                Some(peer) => {
                    tracing::debug!(%peer, "closed a link from a peer that must not dial")
                }
                None => context.clients.send_link(link),
            }
        }
    }
}

impl DialedPeer {
    fn poll(
        &mut self,
        context: &ConnectorContext,
        registry: &Registry,
        now: Instant,
    ) -> Result<(), ServerError> {
        if let Some(DialEvent::Connected) = self.dialer.poll(registry, now) {
            let mut link = self
                .dialer
                .take_link()
                .expect("the dialer has just connected");
            link.deregister(registry)?;
            context.peers.send_link(self.id, link);
        }
        Ok(())
    }
}
