//! The replies that are queued on a link whose client does not read. The budgets run on a simulated clock.

use std::sync::Arc;
use std::time::Instant;

use kestrel_config::{ClusterDirectory, DevelopmentOptions, create_development_cluster};
use kestrel_engine::ClientReply;
use kestrel_protocol::admin::{ClientProfile, ClientStatus};
use kestrel_protocol::crypto::{Digest, SecretKey, Signer};
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ClientId, ReplicaId, View};
use kestrel_protocol::message::client::{Attach, ReplyBody, RouteId};
use kestrel_protocol::nonce::ProcessSet;
use kestrel_transport::{Dialer, Link, Listener, Target};
use mio::{Events, Poll};

use super::*;
use crate::metrics::Metrics;

const CLIENT: ClientId = ClientId(0);
const REPLICA: ReplicaId = ReplicaId(0);
const REPLY_BYTES: usize = 300_000;
/// One reply per interval is below the firm's rate for first copies.
const REPLY_INTERVAL: Duration = Duration::from_millis(5);
/// These replies fit a link's limit on unsent bytes.
const REPLY_COUNT: usize = 40;

/// Returns the accepted end of a loopback link, unregistered, and the dialer that keeps it open.
fn create_link(key: &Arc<SecretKey>, cluster_id: Digest) -> (Link, Dialer) {
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
    let identity = kestrel_transport::Identity::Replica {
        key: key.clone(),
        replica_keys: Default::default(),
    };
    let address = "127.0.0.1:0".parse().unwrap();
    let mut listener =
        Listener::bind(address, identity, cluster_id, poll.registry(), Token(1)).unwrap();
    let target = Target::Replica {
        key: key.get_public_key(),
    };
    let mut dialer = Dialer::new(
        listener.get_address().unwrap(),
        target,
        cluster_id,
        Token(0),
    );

    let deadline = Instant::now() + Duration::from_secs(60);
    let mut links = Vec::new();
    while links.is_empty() {
        assert!(Instant::now() < deadline, "the handshake has timed out");
        dialer.poll(poll.registry(), Instant::now());
        poll.poll(&mut events, Some(Duration::from_millis(1)))
            .unwrap();
        for event in &events {
            if listener.owns(event.token()) {
                listener.handle_event(poll.registry(), event, Instant::now(), &mut links);
            } else {
                dialer.handle_event(event);
            }
        }
    }
    (links.remove(0), dialer)
}

fn create_identity() -> (Identity, Arc<SecretKey>) {
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(root.path());
    let config =
        create_development_cluster(&directory, &DevelopmentOptions::default(), |_, _, _| Ok(()))
            .unwrap();
    let key = Arc::new(directory.load_replica_key(&config, REPLICA).unwrap());
    let identity = Identity {
        cluster: config.cluster,
        id: REPLICA,
        key: key.clone(),
    };
    (identity, key)
}

fn create_client_directory(identity: &Identity) -> ClientDirectory {
    let profile = ClientProfile {
        id: CLIENT,
        firm: REPLICA,
        key: SecretKey::from_seed(&[1; 32]).get_public_key(),
        status: ClientStatus::Active,
        successor: None,
        log_bytes_per_second: None,
        firm_log_bytes_per_second: None,
    };
    let directory = ClientDirectory::default();
    directory.publish_clients(identity, [profile]);
    directory
}

fn create_batch(identity: &Identity) -> BatchReplies {
    let body = ReplyBody(vec![0; REPLY_BYTES].into());
    let reply = ClientReply {
        client: CLIENT,
        digest: body.compute_digest(),
        body,
        needs_receipt: false,
        processes: ProcessSet::from_nonce(0),
    };
    BatchReplies {
        header: ReplyHeader {
            view: View(0),
            point: identity.cluster.get_genesis_point(),
        },
        replies: vec![reply],
        byte_count: REPLY_BYTES,
    }
}

/// Attaches `link_count` unread links on which one process has sent envelopes, and sends replies until the newest has a
/// backlog. Returns how many of [`REPLY_COUNT`] further replies are queued on that link.
fn count_replies_after_backlog(link_count: usize) -> usize {
    let (identity, key) = create_identity();
    let directory = create_client_directory(&identity);
    let mac_key = directory.get_entry(CLIENT).unwrap().mac_key;
    let (poll, metrics) = (Poll::new().unwrap(), Arc::new(Metrics::new()));
    let mut connections = Connections::new(0, Arc::default(), &identity, &directory, metrics);

    let mut dialers = Vec::new();
    for _ in 0..link_count {
        let (link, dialer) = create_link(&key, identity.cluster.id);
        let attach = Attach::new(CLIENT, RouteId::Direct, &mac_key, link.get_id());
        let token = connections.insert(link, poll.registry(), Duration::ZERO);
        connections.attach(token, attach).unwrap();
        dialers.push((token, dialer));
    }
    for attachment in &mut connections.clients.get_mut(&CLIENT).unwrap().links {
        attachment.processes.insert_nonce(0);
    }

    let (token, batch) = (dialers[link_count - 1].0, create_batch(&identity));
    let mut now = Duration::ZERO;
    let mut queue_reply = |connections: &mut Connections| {
        now += REPLY_INTERVAL;
        for step in [AnswerStep::SendReplies, AnswerStep::SendLocalCommits] {
            connections.handle_answer_step(step, &batch, now);
        }
    };
    let has_backlog = (0..1000).any(|_| {
        queue_reply(&mut connections);
        connections.flush();
        connections.links[&token].has_backlog(connections.blocked.contains(&token))
    });
    assert!(has_backlog);

    // The link gets no readiness event, so it writes nothing more.
    let initial_bytes = connections.links[&token].link.get_unsent_bytes();
    (0..REPLY_COUNT).for_each(|_| queue_reply(&mut connections));
    (connections.links[&token].link.get_unsent_bytes() - initial_bytes) / REPLY_BYTES
}

#[test]
fn backlogged_link_among_several_gets_replies_at_the_rate_of_duplicates() {
    let reply_count = count_replies_after_backlog(2);
    assert!(reply_count <= 1, "{reply_count} replies");
}

#[test]
fn only_link_of_a_client_gets_every_reply_despite_its_backlog() {
    assert_eq!(count_replies_after_backlog(1), REPLY_COUNT);
}
