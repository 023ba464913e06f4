//! Clients that reach replicas through relays, correct and faulty.

mod failover;
mod faulty_replica;
#[allow(dead_code, reason = "each user of the fixture needs a part of it")]
#[path = "../../../kestrel-replica/tests/server/fixture.rs"]
mod fixture;
mod relays;

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use faulty_replica::{FloodingReplica, start_refusing_replica};
use fixture::{Fixture, REPLICA_COUNT, TIMEOUT};
use kestrel_book::{ClientOrderId, NewOrder, Operation, OperationResult, Quantity, Side};
use kestrel_client::{
    Acknowledgement, Client, ClientId, Command, DepthError, DepthFeed, Driver, Endpoints, Event,
    Options, RequestOptions, SessionId, Start, Subscriptions, Topic, Tuning,
};
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Mac, SecretKey, Signer};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::client::{Attach, AttachError, FromReplica, RouteId, ToReplica};
use kestrel_protocol::message::relay::{FromRelay, ToRelay};
use kestrel_protocol::request::Outcome;
use kestrel_transport::{BlockingLink, Target};
use relays::{Fault, start_faulty_relay, start_relay};

const SESSION: SessionId = SessionId(1);
/// More updates than the messages in flight can yield once a relay stalls.
const STALL_UPDATE_COUNT: u32 = 4;

/// The only client of its cluster, so that it can predict each position and result.
struct Trader {
    driver: Driver,
    completed_count: u64,
}

fn create_endpoints(fixture: &Fixture, relays: &[SocketAddr]) -> Endpoints {
    Endpoints {
        relays: relays.iter().map(|address| (*address).into()).collect(),
        ..Endpoints::from_config(&fixture.config)
    }
}

fn load_key(fixture: &Fixture) -> Arc<SecretKey> {
    let key = fixture
        .directory
        .load_client_key(&fixture.config, ClientId(0));
    Arc::new(key.unwrap())
}

impl Trader {
    /// Its home relay is the first of `relays`.
    fn start(fixture: &Fixture, relays: &[SocketAddr]) -> Self {
        Self::start_with_endpoints(fixture, create_endpoints(fixture, relays))
    }

    fn start_with_endpoints(fixture: &Fixture, endpoints: Endpoints) -> Self {
        let mut driver = Driver::new(endpoints).unwrap();
        driver.add_client(ClientId(0), load_key(fixture), Tuning::default());
        driver
            .get_client(0)
            .open_session(SESSION, Acknowledgement::OnDelivery);
        let mut trader = Self {
            driver,
            completed_count: 0,
        };
        trader
            .poll_until(|driver| driver.get_client(0).is_idle() && driver.get_relay(0) == Some(0));
        trader
    }

    /// Checks each completion: sells rest, and each buy fills the sell before it.
    fn poll_until(&mut self, mut is_done: impl FnMut(&mut Driver) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !is_done(&mut self.driver) {
            assert!(
                Instant::now() < deadline,
                "timed out after {} completions",
                self.completed_count
            );
            let check_event = |_, event: Event<'_>| {
                let Event::Completed(completion) = event else {
                    return assert!(matches!(event, Event::Opened { .. }));
                };
                let Outcome::Executed { position, result } = completion.outcome else {
                    panic!("{completion:?}")
                };
                let quantities = codec::decode::<OperationResult>(result)
                    .unwrap()
                    .get_quantities();
                let expected = (
                    self.completed_count,
                    self.completed_count % 2,
                    1 - self.completed_count % 2,
                );
                assert_eq!(
                    (
                        position.0,
                        quantities.filled_quantity.0,
                        quantities.open_quantity.0
                    ),
                    expected
                );
                self.completed_count += 1;
            };
            self.driver
                .poll(Duration::from_millis(10), check_event)
                .unwrap();
        }
    }

    /// Sends `count` orders, one at a time.
    fn trade(&mut self, count: u64) {
        let expected_count = self.completed_count + count;
        for id in self.completed_count..expected_count {
            let side = if id % 2 == 0 { Side::Sell } else { Side::Buy };
            let order = NewOrder::new(
                ClientOrderId(id),
                "A".parse().unwrap(),
                side,
                "1".parse().ok(),
                Quantity(1),
            );
            let operation = &codec::encode(&Operation::New(order));
            let command = Command {
                operation,
                token: id,
                options: RequestOptions::default(),
            };
            self.driver.get_client(0).submit(SESSION, command).unwrap();
            self.poll_until(|driver| driver.get_client(0).is_idle());
        }
        assert_eq!(self.completed_count, expected_count);
    }
}

#[test]
fn relay_merges_the_replies_to_a_request() {
    let mut fixture = Fixture::start(|_| {});
    let relay = start_relay(&fixture, None);
    let mut trader = Trader::start(&fixture, &[relay.address]);
    trader.trade(100);
    fixture.servers[3] = None;
    trader.trade(100);
    let statistics = relay.stop();
    assert!(
        (200..300).contains(&statistics.frames_to_clients) && statistics.writes_to_clients < 300,
        "{statistics:?}"
    );
}

#[test]
fn client_leaves_dead_relays_goes_direct_and_returns() {
    let fixture = Fixture::start(|_| {});
    let [home, other] = [(); 2].map(|()| start_relay(&fixture, None));
    let home_address = home.address;
    let mut trader = Trader::start(&fixture, &[home_address, other.address]);
    home.stop();
    trader.trade(10);
    trader.poll_until(|driver| driver.get_relay(0) != Some(0));
    assert!(other.stop().frames_to_replicas > 0);
    trader.trade(10);
    assert_eq!(trader.driver.get_relay(0), None);

    let _home = start_relay(&fixture, Some(home_address));
    trader.poll_until(|driver| driver.get_relay(0) == Some(0));
    trader.trade(10);
}

/// Returns the relay that the client uses after it has traded correctly in spite of `fault`.
fn trade_through_fault(fault: Fault) -> Option<usize> {
    let fixture = Fixture::start(|_| {});
    let relay = start_relay(&fixture, None);
    let (faulty, active_fault) = start_faulty_relay(&fixture, relay.address);
    let mut trader = Trader::start(&fixture, &[faulty.address]);
    trader.trade(10);
    trader.poll_until(|driver| driver.get_relay(0) == Some(0));
    active_fault.set(fault).unwrap();
    trader.trade(1);
    let used_relay = trader.driver.get_relay(0);
    trader.trade(20);
    used_relay
}

#[test]
fn client_leaves_a_relay_that_stalls() {
    assert_eq!(trade_through_fault(Fault::Stall), None);
}

#[test]
fn client_that_only_subscribes_stays_at_a_correct_relay_and_leaves_one_that_stalls() {
    let mut fixture = Fixture::start(|_| {});
    let relay = start_relay(&fixture, None);
    let (faulty, active_fault) = start_faulty_relay(&fixture, relay.address);
    let mut driver = Driver::new(create_endpoints(&fixture, &[faulty.address])).unwrap();
    driver.add_client(ClientId(0), load_key(&fixture), Tuning::default());
    let mut subscriptions = Subscriptions::default();
    subscriptions.subscribe(&driver, 0, Topic::Private, Start::Latest);

    // Returns the client's relay after `update_count` more updates, of which an idle stream has about one a second.
    let mut wait_for_updates = |mut update_count: u32| {
        let deadline = Instant::now() + TIMEOUT;
        while update_count > 0 {
            assert!(Instant::now() < deadline, "the stream has stalled");
            let timeout = subscriptions.get_timeout().min(Duration::from_millis(100));
            let handle_event = |index, event: Event<'_>| {
                if let Event::Stream { replica, payload } = event {
                    subscriptions.handle_message(index, replica, &payload);
                }
            };
            driver.poll(timeout, handle_event).unwrap();
            subscriptions.poll_updates(&mut driver, |_, update| {
                update.unwrap();
                update_count = update_count.saturating_sub(1);
            });
        }
        driver.get_relay(0)
    };
    wait_for_updates(1);
    fixture.servers[3] = None;
    assert_eq!(wait_for_updates(STALL_UPDATE_COUNT), Some(0));
    active_fault.set(Fault::Stall).unwrap();
    assert_eq!(wait_for_updates(STALL_UPDATE_COUNT), None);
}

#[tokio::test]
async fn event_stream_continues_when_its_relay_stalls() {
    let fixture = Fixture::start(|_| {});
    let relay = start_relay(&fixture, None);
    let (faulty, active_fault) = start_faulty_relay(&fixture, relay.address);
    let endpoints = create_endpoints(&fixture, &[faulty.address]);
    let client = Client::connect(
        endpoints,
        ClientId(0),
        load_key(&fixture),
        Options::default(),
    )
    .unwrap();
    let mut stream = client
        .subscribe(Topic::Private, Start::Latest)
        .await
        .unwrap();

    active_fault.set(Fault::Stall).unwrap();
    for _ in 0..STALL_UPDATE_COUNT {
        let update = tokio::time::timeout(TIMEOUT, stream.next()).await;
        update.expect("the stream has stalled").unwrap();
    }
}

#[test]
fn replayed_requests_and_replies_have_no_effect() {
    trade_through_fault(Fault::Replay);
}

#[test]
fn altered_results_complete_nothing() {
    assert_eq!(trade_through_fault(Fault::AlterResults), None);
}

#[test]
fn one_reply_presented_as_that_of_every_replica_completes_nothing() {
    assert_eq!(trade_through_fault(Fault::Impersonate), None);
}

#[test]
fn malformed_frames_make_the_client_leave() {
    assert_eq!(trade_through_fault(Fault::SendMalformed), None);
}

#[test]
fn link_without_the_clients_key_receives_none_of_its_messages() {
    let fixture = Fixture::start(|_| {});
    let relay = start_relay(&fixture, None);
    let mut trader = Trader::start(&fixture, &[relay.address]);
    trader.poll_until(|driver| driver.get_attached_replicas(0).get_count() == REPLICA_COUNT.into());

    let deadline = Instant::now() + TIMEOUT;
    let cluster_id = fixture.config.cluster.id;
    let mut unknown_client = BlockingLink::connect(
        relay.address.into(),
        Target::DevelopmentRelay,
        cluster_id,
        deadline,
    )
    .unwrap();
    let attach = Attach {
        client: ClientId(0),
        route: RouteId::Relay(0),
        mac: Mac::default(),
    };
    let forward = ToRelay::Forward {
        recipients: ReplicaSet::from_count(REPLICA_COUNT.into()),
        frame: &codec::encode(&ToReplica::Attach(attach)),
    };
    let refusal = codec::encode(&FromReplica::AttachAnswer {
        attach,
        result: Err(AttachError::UnknownClient),
        is_revoked: false,
    });

    // Each round's refusals follow whatever the relay has queued during the trades before it.
    for _ in 0..15 {
        trader.trade(10);
        unknown_client
            .queue_frame(&codec::encode(&forward))
            .unwrap();
        let mut refusal_count = 0;
        while refusal_count < REPLICA_COUNT {
            match codec::decode(&unknown_client.receive_frame(deadline).unwrap()).unwrap() {
                FromRelay::Connected { .. } => {}
                FromRelay::Deliver { frame, .. } if frame == refusal => refusal_count += 1,
                message => panic!("the link without a key has received {message:?}"),
            }
        }
    }
}

#[test]
fn replica_that_sends_large_frames_is_read_slowly_and_closes_no_client_link() {
    let mut fixture = Fixture::start(|_| {});
    fixture.servers[3] = None;
    let flooder = FloodingReplica::start(&fixture, ReplicaId(3));
    let relay = start_relay(&fixture, None);
    // No replica answers at these addresses, so every request completes through the relay, also after a failover.
    let unanswered_listeners =
        Vec::from_iter((0..REPLICA_COUNT).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    let endpoints = Endpoints {
        replicas: unanswered_listeners
            .iter()
            .map(|listener| listener.local_addr().unwrap().into())
            .collect(),
        ..create_endpoints(&fixture, &[relay.address])
    };
    let mut trader = Trader::start_with_endpoints(&fixture, endpoints);
    trader.poll_until(|driver| driver.get_attached_replicas(0).contains(ReplicaId(3)));

    let start = Instant::now();
    while flooder.count_frames() < 3 || start.elapsed() < Duration::from_secs(2) {
        trader.trade(10);
        // The flooder serves only its first link, so this times out if the relay has closed that.
        trader.poll_until(|driver| {
            driver.get_attached_replicas(0).get_count() == REPLICA_COUNT.into()
        });
        assert_eq!(trader.driver.get_relay(0), Some(0));
    }
    // The burst, one frame in the sender's queue, and one per 1.5 s.
    let frame_count_max = 6 + start.elapsed().as_secs() * 2 / 3;
    assert!(
        flooder.count_frames() <= frame_count_max,
        "{} frames",
        flooder.count_frames()
    );
    let statistics = relay.stop();
    assert_eq!(statistics.overflowed_client_links, 0);
    assert_eq!(statistics.closed_replica_links, 0);
}

#[test]
fn refusals_of_one_replica_delay_no_attach_to_another() {
    let mut fixture = Fixture::start(|_| {});
    fixture.servers[2..].fill_with(|| None);
    let refusal_count = Arc::new(AtomicU64::new(0));
    let _liar = start_refusing_replica(&fixture, ReplicaId(3), refusal_count.clone());
    let mut driver = Driver::new(create_endpoints(&fixture, &[])).unwrap();
    driver.add_client(ClientId(0), load_key(&fixture), Tuning::default());
    fixture::wait_until("the liar has a link", || {
        driver.poll(Duration::ZERO, |_, _| {}).unwrap();
        refusal_count.load(Ordering::Relaxed) > 0
    });

    fixture.servers[2] = Some(fixture.start_server(2, |_| {}).unwrap());
    fixture::wait_until("the client has attached to replica 2", || {
        let previous_count = refusal_count.load(Ordering::Relaxed);
        fixture::wait_until("a refusal precedes the poll", || {
            refusal_count.load(Ordering::Relaxed) > previous_count + 1
        });
        driver.poll(Duration::ZERO, |_, _| {}).unwrap();
        driver.get_attached_replicas(0).contains(ReplicaId(2))
    });
}

#[tokio::test]
async fn depth_feed_does_not_wait_for_its_snapshot_beyond_the_request_timeout() {
    let fixture = Fixture::start(|_| {});
    let relay = start_relay(&fixture, None);
    let (faulty, active_fault) = start_faulty_relay(&fixture, relay.address);
    active_fault.set(Fault::DropPages).unwrap();
    let unanswered = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoints = Endpoints {
        replicas: vec![unanswered.local_addr().unwrap().into(); REPLICA_COUNT.into()],
        ..create_endpoints(&fixture, &[faulty.address])
    };
    let options = Options {
        request_timeout: Duration::from_secs(1),
        ..Options::default()
    };
    let client = Client::connect(endpoints, ClientId(0), load_key(&fixture), options).unwrap();
    let join_until_stream_error = async {
        loop {
            if let Ok(session) = client
                .open_session(SESSION, Acknowledgement::OnDelivery)
                .await
                && let Err(DepthError::Stream(_)) =
                    DepthFeed::join(&session, "A".parse().unwrap()).await
            {
                return;
            }
        }
    };

    assert!(
        tokio::time::timeout(TIMEOUT, join_until_stream_error)
            .await
            .is_ok()
    );
}

/// Returns a link to `relay` on which every replica has accepted client 0, and whether they all know it as revoked.
fn attach_through_relay(fixture: &Fixture, relay: SocketAddr) -> (BlockingLink, bool) {
    let (cluster, deadline) = (&fixture.config.cluster, Instant::now() + TIMEOUT);
    let mut link =
        BlockingLink::connect(relay.into(), Target::DevelopmentRelay, cluster.id, deadline)
            .unwrap();
    let mut revocations = Vec::new();
    while revocations.len() < REPLICA_COUNT.into() {
        match codec::decode(&link.receive_frame(deadline).unwrap()).unwrap() {
            FromRelay::Connected { replica, link_id } => {
                let replica_key = cluster.genesis.members[replica.to_index()].replica_key;
                let secret = load_key(fixture)
                    .derive_shared_secret(&replica_key)
                    .unwrap();
                let mac_key = cluster.derive_mac_key(&secret, ClientId(0), replica);
                let attach = Attach::new(ClientId(0), RouteId::Relay(0), &mac_key, &link_id);
                let forward = ToRelay::Forward {
                    recipients: ReplicaSet::from_replica(replica),
                    frame: &codec::encode(&ToReplica::Attach(attach)),
                };
                link.queue_frame(&codec::encode(&forward)).unwrap();
            }
            FromRelay::Deliver { frame, .. } => {
                if let Ok(FromReplica::AttachAnswer {
                    result, is_revoked, ..
                }) = codec::decode(frame)
                {
                    assert_eq!(result, Ok(()));
                    revocations.push(is_revoked);
                }
            }
            _ => {}
        }
    }
    (link, !revocations.contains(&false))
}

#[tokio::test]
async fn link_of_a_revoked_key_is_evicted_like_an_anonymous_one() {
    kestrel_transport::raise_descriptor_limit().unwrap();
    let fixture = Fixture::start(|_| {});
    let relay = start_relay(&fixture, None);
    let firm = ReplicaId(0);
    let key = Arc::new(
        fixture
            .directory
            .load_firm_key(&fixture.config, firm)
            .unwrap(),
    );
    let client = Client::connect(
        create_endpoints(&fixture, &[]),
        ClientId::from_firm(firm),
        key,
        Options::default(),
    )
    .unwrap();
    let session = client
        .open_session(SESSION, Acknowledgement::OnDelivery)
        .await
        .unwrap();
    session
        .execute(&AdminOperation::RevokeClient {
            client: ClientId(0),
        })
        .await
        .unwrap();
    fixture::wait_until("the revocation is final", || {
        attach_through_relay(&fixture, relay.address).1
    });
    let (mut link, _) = attach_through_relay(&fixture, relay.address);

    // A relay keeps 1,024 anonymous connections.
    let connect = |_| {
        let deadline = Instant::now() + TIMEOUT;
        BlockingLink::connect(
            relay.address.into(),
            Target::DevelopmentRelay,
            fixture.config.cluster.id,
            deadline,
        )
        .unwrap()
    };
    let _later_links = Vec::from_iter((0..1100).map(connect));

    let deadline = Instant::now() + TIMEOUT;
    while link.receive_frame(deadline).is_ok() {}
    assert!(Instant::now() < deadline, "the relay has kept the link");
}
