//! Links over loopback sockets: delivery, authentication, limits and reconnection.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_protocol::crypto::{Digest, PublicKey, REPLICA_LINK_SCOPE, SecretKey, Signer};
use kestrel_protocol::ids::ReplicaId;
use kestrel_transport::*;
use mio::{Events, Poll, Token};
use rand::{Rng, SeedableRng};

const CLUSTER_ID: Digest = Digest([7; 32]);
/// The name in certificates. No test resolves it.
const RELAY_ADDRESS: &str = "relay.example.com:7500";
const DIALER_TOKEN: Token = Token(1000);
const LISTENER_TOKEN: Token = Token(1001);

fn create_key(index: u8) -> Arc<SecretKey> {
    Arc::new(SecretKey::from_seed(&[index; 32]))
}

fn create_replica_identity() -> Identity {
    Identity::Replica {
        key: create_key(0),
        replica_keys: (0..4).map(|id| create_key(id).get_public_key()).collect(),
    }
}

fn create_client_target() -> Target {
    Target::Replica {
        key: create_key(0).get_public_key(),
    }
}

fn create_relay_identity(firm_key_index: u8, address: &str) -> Identity {
    Identity::Relay {
        key: create_key(firm_key_index).certify_link_key([9; 32], address),
    }
}

fn create_relay_target() -> Target {
    Target::Relay {
        firm_key: create_key(5).get_public_key(),
        address: RELAY_ADDRESS.parse().unwrap(),
    }
}

fn create_peer_target(local_id: u16, key_index: u8) -> Target {
    let key = create_key(0).get_public_key();
    Target::Peer {
        key,
        local_id: ReplicaId(local_id),
        local_key: create_key(key_index),
    }
}

/// A listener and a dialer on one event loop.
struct Fixture {
    poll: Poll,
    listener: Listener,
    dialer: Dialer,
    accepted: Vec<Link>,
    failures: Vec<LinkError>,
}

impl Fixture {
    fn new(identity: Identity, target: Target, dialer_cluster_id: Digest) -> Self {
        let poll = Poll::new().unwrap();
        let address = "127.0.0.1:0".parse().unwrap();
        let listener = Listener::bind(
            address,
            identity,
            CLUSTER_ID,
            poll.registry(),
            LISTENER_TOKEN,
        )
        .unwrap();
        let dialer = Dialer::new(
            listener.get_address().unwrap(),
            target,
            dialer_cluster_id,
            DIALER_TOKEN,
        );
        Self {
            poll,
            listener,
            dialer,
            accepted: Vec::new(),
            failures: Vec::new(),
        }
    }

    fn connect(identity: Identity, target: Target) -> Self {
        let mut fixture = Self::new(identity, target, CLUSTER_ID);
        fixture.run_until(|fixture| fixture.dialer.is_connected() && fixture.accepted.len() == 1);
        fixture
    }

    fn get_address(&self) -> SocketAddr {
        self.listener.get_address().unwrap()
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        let mut events = Events::with_capacity(64);
        while !is_done(self) {
            assert!(
                Instant::now() < deadline,
                "the condition did not hold within 60 s"
            );
            self.poll
                .poll(&mut events, Some(Duration::from_millis(1)))
                .unwrap();
            let (registry, now) = (self.poll.registry(), Instant::now());
            for event in &events {
                if self.listener.owns(event.token()) {
                    let first_index = self.accepted.len();
                    self.listener
                        .handle_event(registry, event, now, &mut self.accepted);
                    for (index, link) in self.accepted.iter_mut().enumerate().skip(first_index) {
                        link.register(registry, Token(index)).unwrap();
                    }
                } else if event.token() == DIALER_TOKEN {
                    self.dialer.handle_event(event);
                } else if let Some(link) = self.accepted.get_mut(event.token().0) {
                    link.handle_event(event);
                }
            }
            self.listener.expire(registry, now);
            if let Some(DialEvent::Failed(error)) = self.dialer.poll(registry, now) {
                self.failures.push(error);
            }
        }
    }

    /// Flushes the dialer's link until the accepted link has `frame_count` frames or fails.
    fn receive_frames(&mut self, frame_count: usize) -> Result<Vec<Vec<u8>>, LinkError> {
        let (mut frames, mut failure) = (Vec::new(), None);
        self.run_until(|fixture| {
            fixture.dialer.get_link().unwrap().flush().unwrap();
            loop {
                match fixture.accepted[0].receive_frame() {
                    Ok(Some(frame)) => frames.push(frame.to_vec()),
                    Ok(None) => return frames.len() >= frame_count,
                    Err(error) => return failure.replace(error).is_none(),
                }
            }
        });
        failure.map_or(Ok(frames), Err)
    }
}

#[test]
fn every_link_kind_delivers_frames_and_agrees_on_its_id() {
    let cases = [
        (
            create_replica_identity(),
            create_peer_target(2, 2),
            Some(ReplicaId(2)),
        ),
        (create_replica_identity(), create_client_target(), None),
        (
            create_relay_identity(5, RELAY_ADDRESS),
            create_relay_target(),
            None,
        ),
        (
            create_relay_identity(6, RELAY_ADDRESS),
            Target::DevelopmentRelay,
            None,
        ),
    ];
    for (identity, target, expected_peer) in cases {
        let mut fixture = Fixture::connect(identity, target);
        assert_eq!(fixture.accepted[0].get_peer(), expected_peer);
        assert_eq!(
            fixture.accepted[0].get_id(),
            fixture.dialer.get_link().unwrap().get_id()
        );
        fixture
            .dialer
            .get_link()
            .unwrap()
            .queue_frame(b"request")
            .unwrap();
        assert_eq!(fixture.receive_frames(1).unwrap(), [b"request"]);
    }
}

#[test]
fn frames_of_any_size_arrive_intact_and_in_order() {
    let mut fixture = Fixture::connect(create_replica_identity(), create_peer_target(1, 1));
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let lengths = [0, 1, 65_515, 65_519, 65_520, 9 << 20, 0, 3];
    let expected: Vec<Vec<u8>> = lengths
        .iter()
        .map(|length| (0..*length).map(|_| random.r#gen()).collect())
        .collect();
    for frame in &expected {
        fixture
            .dialer
            .get_link()
            .unwrap()
            .queue_frame(frame)
            .unwrap();
    }
    assert!(fixture.receive_frames(expected.len()).unwrap() == expected);
}

#[test]
fn wrong_keys_clusters_and_kinds_are_refused_with_their_reason() {
    let other_replica = Target::Replica {
        key: create_key(1).get_public_key(),
    };
    let cases = [
        (create_peer_target(2, 3), CLUSTER_ID, Mismatch::Key),
        (create_peer_target(9, 9), CLUSTER_ID, Mismatch::Key),
        (other_replica, CLUSTER_ID, Mismatch::Key),
        (create_client_target(), Digest([8; 32]), Mismatch::ClusterId),
        (create_relay_target(), CLUSTER_ID, Mismatch::LinkKind),
    ];
    for (target, cluster_id, expected) in cases {
        let mut fixture = Fixture::new(create_replica_identity(), target, cluster_id);
        fixture.run_until(|fixture| fixture.failures.len() == 2);
        // A client finds the wrong key itself, and the listener then sees the connection close.
        fixture.run_until(|fixture| fixture.listener.get_refusal_count() == 2);
        assert!(fixture.accepted.is_empty());
        assert_eq!(fixture.dialer.get_address().get_mismatch(), Some(expected));
    }
}

#[test]
fn relay_without_its_firms_certificate_for_its_address_gets_no_link() {
    let mut key_with_copied_certificate = create_key(5).certify_link_key([9; 32], RELAY_ADDRESS);
    key_with_copied_certificate.secret = [8; 32];
    for identity in [
        create_relay_identity(6, RELAY_ADDRESS),
        create_relay_identity(5, "relay.example.com:7501"),
        create_relay_identity(5, ""),
        Identity::Relay {
            key: key_with_copied_certificate,
        },
    ] {
        let mut fixture = Fixture::new(identity, create_relay_target(), CLUSTER_ID);
        fixture.run_until(|fixture| fixture.dialer.is_connected() || !fixture.failures.is_empty());
        assert_eq!(
            fixture.dialer.get_address().get_mismatch(),
            Some(Mismatch::RelayKey)
        );
        assert!(fixture.accepted.is_empty());
    }
}

#[test]
fn link_key_is_not_the_key_of_the_client_macs() {
    let mut fixture = Fixture::new(
        create_replica_identity(),
        create_client_target(),
        CLUSTER_ID,
    );
    let key = PublicKey {
        exchange: create_key(1).get_public_key().exchange,
        ..create_key(0).get_public_key()
    };
    fixture.dialer.set_target(Target::Replica { key });
    fixture.run_until(|fixture| fixture.accepted.len() == 1);

    let key = create_key(0);
    let public_key = key.get_public_key();
    assert!(!public_key.certifies_link_key(
        &public_key.exchange,
        REPLICA_LINK_SCOPE,
        &key.get_link_key().certificate
    ));
}

#[test]
fn replayed_handshake_yields_no_link() {
    let mut fixture = Fixture::new(
        create_replica_identity(),
        create_peer_target(1, 1),
        CLUSTER_ID,
    );
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    fixture.dialer = Dialer::new(
        proxy.local_addr().unwrap(),
        create_peer_target(1, 1),
        CLUSTER_ID,
        DIALER_TOKEN,
    );
    let address = fixture.get_address();
    let recorder = std::thread::spawn(move || {
        let (mut initiator, mut responder) = (
            proxy.accept().unwrap().0,
            TcpStream::connect(address).unwrap(),
        );
        let mut forward = |is_from_initiator: bool, length: usize| {
            let (from, to) = if is_from_initiator {
                (&mut initiator, &mut responder)
            } else {
                (&mut responder, &mut initiator)
            };
            let mut bytes = vec![0; length];
            from.read_exact(&mut bytes).unwrap();
            to.write_all(&bytes).unwrap();
            bytes
        };
        let first_message = forward(true, 41 + 130);
        forward(false, 162);
        [first_message, forward(true, 18)].concat()
    });
    fixture.run_until(|fixture| fixture.accepted.len() == 1);
    let mut replay = TcpStream::connect(address).unwrap();
    replay.write_all(&recorder.join().unwrap()).unwrap();
    fixture.run_until(|fixture| fixture.listener.get_refusal_count() == 1);
    assert_eq!(fixture.accepted.len(), 1);
}

#[test]
fn oversized_frame_is_refused() {
    let mut fixture = Fixture::connect(create_replica_identity(), create_client_target());
    fixture
        .dialer
        .get_link()
        .unwrap()
        .queue_frame(&vec![0; LinkLimits::SERVER_END.frame_bytes_max + 1])
        .unwrap();
    assert!(matches!(
        fixture.receive_frames(1),
        Err(LinkError::FrameTooLarge { .. })
    ));
}

#[test]
fn backlog_is_bounded_and_loses_no_queued_frame() {
    let mut fixture = Fixture::connect(create_replica_identity(), create_client_target());
    let link = fixture.dialer.get_link().unwrap();
    let mut frame_count = 0;
    while link.queue_frame(&[5; 30_000]).is_ok() {
        link.flush().unwrap();
        frame_count += 1;
    }
    assert!(link.get_unsent_bytes() < LinkLimits::CLIENT_END.unsent_bytes_max + 31_000);
    assert_eq!(
        fixture.receive_frames(frame_count).unwrap().len(),
        frame_count
    );
}

#[test]
fn idle_and_garbage_connections_do_not_lock_out_a_client() {
    let mut fixture = Fixture::new(
        create_replica_identity(),
        create_client_target(),
        CLUSTER_ID,
    );
    fixture.listener.set_limits(ConnectionLimits {
        anonymous_max: 4,
        ..ConnectionLimits::detect()
    });
    let mut streams: Vec<_> = (0..10)
        .map(|_| TcpStream::connect(fixture.get_address()).unwrap())
        .collect();
    streams[9].write_all(&[0xff; 200]).unwrap();
    fixture.run_until(|fixture| fixture.accepted.len() == 1);
    fixture
        .listener
        .expire(fixture.poll.registry(), Instant::now() + HANDSHAKE_TIMEOUT);
    assert_eq!(fixture.listener.get_refusal_count(), 10);
    assert_eq!(fixture.listener.get_deadline(), None);
}

#[test]
fn new_connections_evict_a_link_only_until_it_is_authenticated() {
    let cases = [
        (create_client_target(), None, true),
        (
            create_client_target(),
            Some(ConnectionOwner::Other(0)),
            false,
        ),
        (create_peer_target(1, 1), None, false),
    ];
    for (target, owner, is_eviction_expected) in cases {
        let mut fixture = Fixture::connect(create_replica_identity(), target);
        fixture.listener.set_limits(ConnectionLimits {
            connections_max: 4,
            anonymous_max: 4,
            authenticated_max: 2,
        });
        if let Some(owner) = owner {
            fixture.accepted[0].mark_authenticated(owner);
        }

        let _streams: Vec<_> = (0..50)
            .map(|_| TcpStream::connect(fixture.get_address()).unwrap())
            .collect();
        fixture.run_until(|fixture| fixture.listener.get_refusal_count() >= 46);

        assert_eq!(
            fixture.accepted[0].receive_frame().is_err(),
            is_eviction_expected
        );
    }
}

#[test]
fn dialer_passes_over_refusing_and_silent_addresses() {
    let mut fixture = Fixture::new(
        create_replica_identity(),
        create_client_target(),
        CLUSTER_ID,
    );
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let refusing = SocketAddr::from(([127, 0, 0, 2], fixture.get_address().port()));
    let candidates = [
        refusing,
        silent.local_addr().unwrap(),
        fixture.get_address(),
    ];
    fixture.dialer = Dialer::new(candidates, create_client_target(), CLUSTER_ID, DIALER_TOKEN);

    fixture.run_until(|fixture| fixture.accepted.len() == 1);

    assert!(fixture.failures.is_empty(), "{:?}", fixture.failures);
    fixture
        .dialer
        .get_link()
        .unwrap()
        .queue_frame(b"request")
        .unwrap();
    assert_eq!(fixture.receive_frames(1).unwrap(), [b"request"]);
}

#[test]
fn first_failure_of_a_host_name_is_that_of_the_connection() {
    let mut fixture = Fixture::new(
        create_replica_identity(),
        create_client_target(),
        CLUSTER_ID,
    );
    let address =
        kestrel_config::Address::new("localhost", kestrel_config::find_free_ports(1).unwrap())
            .unwrap();
    fixture.dialer = Dialer::new(address, create_client_target(), CLUSTER_ID, DIALER_TOKEN);

    fixture.run_until(|fixture| !fixture.failures.is_empty());

    let error = fixture.failures[0].to_string();
    assert!(error.contains("Connection refused"), "{error}");
}

#[test]
fn unspecified_ipv6_address_serves_ipv4_too() {
    let listener = bind_socket("[::]:0".parse().unwrap()).unwrap();
    TcpStream::connect(("127.0.0.1", listener.local_addr().unwrap().port())).unwrap();
}

#[test]
fn dialer_reconnects_with_a_new_link_id() {
    let mut fixture = Fixture::connect(create_replica_identity(), create_client_target());
    let first_id = *fixture.accepted.remove(0).get_id();
    fixture.run_until(|fixture| fixture.dialer.get_link().unwrap().receive_frame().is_err());
    fixture.dialer.disconnect(Instant::now());
    fixture.run_until(|fixture| fixture.accepted.len() == 1);
    assert_ne!(*fixture.accepted[0].get_id(), first_id);
}

#[test]
fn dialer_resolves_a_host_name_by_itself() {
    let mut fixture = Fixture::new(
        create_replica_identity(),
        create_client_target(),
        CLUSTER_ID,
    );
    let address = kestrel_config::Address::new("localhost", fixture.get_address().port()).unwrap();
    fixture.dialer = Dialer::new(address, create_client_target(), CLUSTER_ID, DIALER_TOKEN);
    fixture.dialer.poll(fixture.poll.registry(), Instant::now());
    assert!(
        fixture.dialer.get_deadline().unwrap() < Instant::now() + HANDSHAKE_TIMEOUT / 2,
        "the first poll must not wait for the lookup"
    );
    fixture.run_until(|fixture| fixture.dialer.is_connected());
}
