//! Failover from relays that accept connections and never answer.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_client::{Acknowledgement, ClientId, Driver, Endpoints, Event, SessionId, Tuning};
use kestrel_relay::RelayStatistics;

use crate::fixture::{Fixture, REPLICA_COUNT, TIMEOUT};
use crate::relays::{RelayThread, start_relay};
use crate::{SESSION, Trader, create_endpoints, load_key};

const HANDSHAKE_DELAY: Duration = Duration::from_millis(1200);

/// The kernel accepts the connections of a paused process, as it does those of these listeners.
fn bind_listeners(listener_count: usize) -> (Vec<TcpListener>, Vec<SocketAddr>) {
    let bind_listener = |_| {
        let listener = kestrel_transport::bind_socket((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    };
    (0..listener_count).map(bind_listener).unzip()
}

fn copy_after_delay(source: &TcpStream, destination: &TcpStream) {
    let [mut source, mut destination] =
        [source, destination].map(|stream| stream.try_clone().unwrap());
    destination.set_nodelay(true).unwrap();
    thread::spawn(move || {
        thread::sleep(HANDSHAKE_DELAY);
        _ = io::copy(&mut source, &mut destination);
        _ = destination.shutdown(Shutdown::Both);
    });
}

/// Forwards the first `connection_count` connections to `target`, each after [`HANDSHAKE_DELAY`].
fn start_slow_proxy(target: String, mut connection_count: usize) -> RelayThread {
    let (listeners, addresses) = bind_listeners(1);
    RelayThread::spawn(addresses[0], move || {
        while connection_count > 0
            && let Ok((downstream, _)) = listeners[0].accept()
            && let Ok(upstream) = TcpStream::connect(&target)
        {
            connection_count -= 1;
            copy_after_delay(&downstream, &upstream);
            copy_after_delay(&upstream, &downstream);
        }
        thread::sleep(Duration::from_millis(5));
        RelayStatistics::default()
    })
}

/// Returns the relay through which a new client has traded.
fn trade_after_failover(fixture: &Fixture, endpoints: Endpoints) -> Option<usize> {
    let mut driver = Driver::new(endpoints).unwrap();
    driver.add_client(ClientId(0), load_key(fixture), Tuning::default());
    driver
        .get_client(0)
        .open_session(SESSION, Acknowledgement::OnDelivery);
    let mut trader = Trader {
        driver,
        completed_count: 0,
    };
    trader.poll_until(|driver| driver.get_client(0).is_idle());
    trader.trade(2);
    trader.driver.get_relay(0)
}

#[test]
fn slow_direct_handshakes_finish_while_all_relays_hang() {
    let fixture = Fixture::start(|_| {});
    let (_listeners, relays) = bind_listeners(4);
    let mut endpoints = create_endpoints(&fixture, &relays);
    let targets = endpoints.replicas.iter().map(ToString::to_string);
    let proxies = Vec::from_iter(targets.map(|target| start_slow_proxy(target, usize::MAX)));
    endpoints.replicas = proxies.iter().map(|proxy| proxy.address.into()).collect();

    assert_eq!(trade_after_failover(&fixture, endpoints), None);
}

#[test]
fn client_without_direct_access_finds_the_only_working_relay_although_it_is_slow() {
    let fixture = Fixture::start(|_| {});
    let relay = start_relay(&fixture, None);
    let proxy = start_slow_proxy(relay.address.to_string(), usize::MAX);
    let (_relay_listeners, mut relays) = bind_listeners(3);
    relays.push(proxy.address);
    let (_replica_listeners, replicas) = bind_listeners(REPLICA_COUNT.into());
    let mut endpoints = create_endpoints(&fixture, &relays);
    endpoints.replicas = replicas.into_iter().map(Into::into).collect();

    assert_eq!(trade_after_failover(&fixture, endpoints), Some(3));
}

/// A poll that started the handshakes of all keys would serve no key meanwhile, and could outlast their timeout.
#[test]
fn driver_with_many_keys_spreads_its_handshakes() {
    const KEY_COUNT: usize = 640;
    kestrel_transport::raise_descriptor_limit().unwrap();
    let fixture = Fixture::start(|_| {});
    let (replica_listeners, replicas) = bind_listeners(REPLICA_COUNT.into());
    let mut endpoints = create_endpoints(&fixture, &[]);
    endpoints.replicas = replicas.into_iter().map(Into::into).collect();
    let mut driver = Driver::new(endpoints).unwrap();
    for _ in 0..KEY_COUNT {
        driver.add_client(ClientId(0), load_key(&fixture), Tuning::default());
    }

    let deadline = Instant::now() + TIMEOUT;
    let (mut streams, mut counts_per_poll) = (Vec::new(), BTreeSet::new());
    while streams.len() < KEY_COUNT {
        assert!(Instant::now() < deadline, "{} keys dialed", streams.len());
        driver.poll(Duration::from_millis(1), |_, _| {}).unwrap();
        let previous_count = streams.len();
        streams.extend(replica_listeners[0].incoming().map_while(Result::ok));
        counts_per_poll.insert(streams.len() - previous_count);
    }
    assert!(counts_per_poll.last() <= Some(&512), "{counts_per_poll:?}");
}

#[test]
fn keys_of_one_driver_share_their_direct_links_and_only_probe_a_hung_relay() {
    const KEY_COUNT: usize = 128;
    let fixture = Fixture::start(|_| {});
    let (relay_listeners, relays) = bind_listeners(1);
    let mut endpoints = create_endpoints(&fixture, &relays);
    let targets = endpoints.replicas.iter().map(ToString::to_string);
    let proxies = Vec::from_iter(targets.map(|target| start_slow_proxy(target, 1)));
    endpoints.replicas = proxies.iter().map(|proxy| proxy.address.into()).collect();
    let mut driver = Driver::new(endpoints).unwrap();
    for session in (0..KEY_COUNT as u32).map(SessionId) {
        let index = driver.add_client(ClientId(0), load_key(&fixture), Tuning::default());
        driver
            .get_client(index)
            .open_session(session, Acknowledgement::OnDelivery);
    }

    let deadline = Instant::now() + TIMEOUT;
    let mut opened_count = 0;
    while opened_count < KEY_COUNT {
        assert!(Instant::now() < deadline, "{opened_count} sessions opened");
        let count_opened = |_, event: Event<'_>| {
            opened_count += usize::from(matches!(event, Event::Opened { .. }))
        };
        driver
            .poll(Duration::from_millis(100), count_opened)
            .unwrap();
    }
    let relay_dial_count = relay_listeners[0].incoming().map_while(Result::ok).count();
    assert!(relay_dial_count < KEY_COUNT / 4, "{relay_dial_count}");
}
