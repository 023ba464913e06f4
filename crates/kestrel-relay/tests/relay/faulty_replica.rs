//! Replicas that flood their first link, with large frames or with refusals of attaches.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use kestrel_protocol::codec;
use kestrel_protocol::crypto::Mac;
use kestrel_protocol::ids::{ClientId, ReplicaId, View};
use kestrel_protocol::message::client::{
    Attach, AttachError, FromReplica, ReplyHeader, RouteId, ToClient, ToReplica,
};
use kestrel_relay::RelayStatistics;
use kestrel_transport::{Identity, Link, Listener};
use mio::{Events, Poll, Token};

use crate::fixture::Fixture;
use crate::relays::RelayThread;

/// Three times what a relay holds for one client.
const FRAME_BYTES: usize = 24 << 20;
const LINK_TOKEN: Token = Token(0);

pub struct FloodingReplica {
    frame_count: Arc<AtomicU64>,
    _thread: RelayThread,
}

/// Returns a reply and a stream message for client 0.
fn encode_large_frames() -> [Vec<u8>; 2] {
    let client = ClientId(0);
    let body = vec![0; FRAME_BYTES];
    let mac = Mac::default();
    [
        codec::encode(&FromReplica::Reply {
            client,
            body: &body,
            mac,
        }),
        codec::encode(&FromReplica::Message {
            client,
            message: ToClient::Stream(body.into()),
            mac,
        }),
    ]
}

/// Accepts every attach. Returns whether there was one.
fn answer_attaches(link: &mut Link, header: ReplyHeader) -> bool {
    let mut has_attach = false;
    while let Ok(Some(frame)) = link.receive_frame() {
        if let Ok(ToReplica::Attach(attach)) = codec::decode(frame) {
            _ = link.queue_message(&FromReplica::AttachAnswer {
                attach,
                result: Ok(()),
                is_revoked: false,
            });
            _ = link.queue_message(&FromReplica::ReplyHeader(header));
            has_attach = true;
        }
    }
    has_attach
}

/// Listens as the stopped replica `id`, which no peer dials, and keeps passing its first link to `serve_link`.
fn start_listener(
    fixture: &Fixture,
    id: ReplicaId,
    mut serve_link: impl FnMut(&mut Link) + Send + 'static,
) -> RelayThread {
    let cluster = &fixture.config.cluster;
    let identity = Identity::Replica {
        key: Arc::new(
            fixture
                .directory
                .load_replica_key(&fixture.config, id)
                .unwrap(),
        ),
        replica_keys: Vec::new(),
    };
    let address = fixture.config.replica_addresses[id.to_index()]
        .resolve()
        .unwrap();
    let mut poll = Poll::new().unwrap();
    let mut listener =
        Listener::bind(address, identity, cluster.id, poll.registry(), Token(1)).unwrap();

    let mut events = Events::with_capacity(16);
    let mut links: Vec<Link> = Vec::new();

    let run_step = move || {
        _ = poll.poll(&mut events, Some(Duration::from_millis(1)));
        let was_connected = !links.is_empty();
        for event in &events {
            match links.first_mut().filter(|_| event.token() == LINK_TOKEN) {
                Some(link) => link.handle_event(event),
                None => listener.handle_event(poll.registry(), event, Instant::now(), &mut links),
            }
        }

        if let Some(link) = links.first_mut() {
            if !was_connected {
                link.register(poll.registry(), LINK_TOKEN).unwrap();
            }
            serve_link(link);
            _ = link.flush();
        }
        RelayStatistics::default()
    };
    RelayThread::spawn(address, run_step)
}

/// Sends a refusal for an attach that nobody has sent every millisecond, and counts them in `refusal_count`.
pub fn start_refusing_replica(
    fixture: &Fixture,
    id: ReplicaId,
    refusal_count: Arc<AtomicU64>,
) -> RelayThread {
    let attach = Attach {
        client: ClientId(0),
        route: RouteId::Direct,
        mac: Mac::default(),
    };
    start_listener(fixture, id, move |link| {
        _ = link.queue_message(&FromReplica::AttachAnswer {
            attach,
            result: Err(AttachError::TooManyLinks),
            is_revoked: false,
        });
        refusal_count.fetch_add(1, Ordering::Relaxed);
    })
}

impl FloodingReplica {
    /// Accepts a relay's first client, and then sends it large frames as fast as the relay reads them.
    pub fn start(fixture: &Fixture, id: ReplicaId) -> Self {
        let header = ReplyHeader {
            view: View(u64::MAX),
            point: fixture.config.cluster.get_genesis_point(),
        };
        let frames = encode_large_frames();
        let frame_count = Arc::new(AtomicU64::new(0));
        let shared_count = Arc::clone(&frame_count);
        let mut is_flooding = false;
        let serve_link = move |link: &mut Link| {
            is_flooding |= answer_attaches(link, header);
            if is_flooding && link.get_unsent_bytes() == 0 {
                let index = shared_count.fetch_add(1, Ordering::Relaxed) % 2;
                link.queue_frame(&frames[index as usize]).unwrap();
            }
        };
        Self {
            frame_count,
            _thread: start_listener(fixture, id, serve_link),
        }
    }

    pub fn count_frames(&self) -> u64 {
        self.frame_count.load(Ordering::Relaxed)
    }
}
