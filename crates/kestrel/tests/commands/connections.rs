//! Connections without a key under a low descriptor limit, and programs of another wire version.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use kestrel_client::{ClientId, Driver, Endpoints};
use kestrel_config::find_free_ports;
use kestrel_protocol::ids::ReplicaId;
use kestrel_transport::{DialEvent, Dialer, Target};
use mio::{Events, Poll, Token};

use crate::fixture::{Fixture, PROGRAM, Process, TIMEOUT, assert_contains, wait_until};

const DESCRIPTOR_LIMIT: usize = 200;
const CONNECTION_COUNT: usize = DESCRIPTOR_LIMIT + 50;

fn find_free_address() -> SocketAddr {
    ([127, 0, 0, 1], find_free_ports(1).unwrap()).into()
}

fn get_replica_address(fixture: &Fixture, id: usize) -> SocketAddr {
    fixture.load_config().replica_addresses[id]
        .resolve()
        .unwrap()
}

/// Starts a command whose soft and hard descriptor limits are [`DESCRIPTOR_LIMIT`].
fn spawn_with_descriptor_limit(fixture: &Fixture, arguments: &str) -> Process {
    let script = format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$0\" {arguments} 2>limited.log");
    let mut command = Command::new("sh");
    command
        .args(["-c", &script, PROGRAM])
        .current_dir(fixture.get_root())
        .env("KESTREL_DIR", ".");
    Process(command.spawn().unwrap())
}

fn assert_no_descriptor_shortage(fixture: &Fixture) {
    let log = fixture.read_file("limited.log");
    assert!(!log.contains("Too many open files"), "{log}");
}

fn open_idle_connections(address: SocketAddr) -> Vec<TcpStream> {
    wait_until("the port is open", || TcpStream::connect(address).is_ok());
    let connect = |_| TcpStream::connect_timeout(&address, TIMEOUT).unwrap();
    (0..CONNECTION_COUNT).map(connect).collect()
}

/// Completes the handshake of each link, which needs no key.
fn open_anonymous_links(fixture: &Fixture, address: SocketAddr, target: &Target) -> Vec<Dialer> {
    let cluster_id = fixture.load_config().cluster.id;
    let mut poll = Poll::new().unwrap();
    let mut events = Events::with_capacity(1024);
    let deadline = Instant::now() + TIMEOUT;

    let open_link = |index| {
        let mut dialer = Dialer::new(address, target.clone(), cluster_id, Token(index));
        while !matches!(
            dialer.poll(poll.registry(), Instant::now()),
            Some(DialEvent::Connected)
        ) {
            assert!(Instant::now() < deadline, "link {index} was not accepted");
            poll.poll(&mut events, Some(Duration::from_millis(5)))
                .unwrap();
            for event in events.iter().filter(|event| event.token() == Token(index)) {
                dialer.handle_event(event);
            }
        }
        dialer
    };
    (0..CONNECTION_COUNT).map(open_link).collect()
}

fn get_stable_sequence(fixture: &Fixture) -> u64 {
    fixture.read_json("status")["replicas"][0]["stable_sequence"]
        .as_u64()
        .unwrap_or(0)
}

#[test]
fn connections_without_a_key_shut_out_no_client_peer_scraper_or_file() {
    let mut fixture = Fixture::create_cluster_with_checkpoints();
    let metrics_address = find_free_address();
    let arguments = format!("replica --id 0 --metrics-address {metrics_address}");
    let mut replica = spawn_with_descriptor_limit(&fixture, &arguments);
    (1..4).for_each(|id| fixture.start_replica(id));
    fixture.wait_for_all();

    let address = get_replica_address(&fixture, 0);
    let key = fixture
        .load_config()
        .cluster
        .get_replica_key(ReplicaId(0))
        .unwrap();
    let _scrapers = open_idle_connections(metrics_address);
    let _links = open_anonymous_links(&fixture, address, &Target::Replica { key });
    let _handshakes = open_idle_connections(address);

    // Without replica 2, a quorum needs replica 0 and its new link from replica 1.
    fixture.stop_replica(1);
    fixture.start_replica(1);
    fixture.wait_for_all();
    fixture.stop_replica(2);
    let stable_sequence = get_stable_sequence(&fixture);
    wait_until("replica 0 has written a checkpoint", || {
        fixture.run("order sell ACME 1 --price 5 --timeout 60");
        get_stable_sequence(&fixture) > stable_sequence
    });

    let mut scraper = TcpStream::connect(metrics_address).unwrap();
    let mut response = String::new();
    scraper.set_read_timeout(Some(TIMEOUT)).unwrap();
    scraper.write_all(b"GET /ready HTTP/1.0\r\n\r\n").unwrap();
    scraper.read_to_string(&mut response).unwrap();
    assert_contains(&response, "200 OK");
    assert_eq!(replica.0.try_wait().unwrap(), None);
    assert_no_descriptor_shortage(&fixture);
}

#[test]
fn connections_without_a_key_do_not_displace_the_clients_of_a_relay() {
    let fixture = Fixture::create_cluster(4).start();
    let relay_address = find_free_address();
    let _relay =
        spawn_with_descriptor_limit(&fixture, &format!("relay --listen-address {relay_address}"));
    let _links = open_anonymous_links(&fixture, relay_address, &Target::DevelopmentRelay);
    let _handshakes = open_idle_connections(relay_address);

    let config = fixture.load_config();
    let key = fixture
        .get_directory()
        .load_client_key(&config, ClientId(0))
        .unwrap();
    let mut endpoints = Endpoints::from_config(&config);
    endpoints.relays = vec![relay_address.into()];
    let mut driver = Driver::new(endpoints).unwrap();
    driver.add_client(ClientId(0), Arc::new(key), Default::default());
    wait_until("the client is attached through the relay", || {
        driver.poll(Duration::from_millis(10), |_, _| {}).unwrap();
        driver.get_relay(0).is_some() && driver.get_attached_replicas(0).get_count() == 4
    });

    // Each of these links makes the relay close an earlier connection.
    let _later_links = open_anonymous_links(&fixture, relay_address, &Target::DevelopmentRelay);
    driver.poll(Duration::from_millis(10), |_, _| {}).unwrap();
    assert_eq!(driver.get_attached_replicas(0).get_count(), 4);
    assert_no_descriptor_shortage(&fixture);
}

/// Answers each preface at every replica's address with `answer`, and closes the connection.
fn start_mock_replicas(fixture: &Fixture, answer: &'static [u8]) {
    for id in 0..4 {
        let listener = TcpListener::bind(get_replica_address(fixture, id)).unwrap();
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                _ = stream.read(&mut [0; 256]);
                _ = stream.write_all(answer);
            }
        });
    }
}

#[test]
fn replicas_of_another_wire_version_are_named_by_status_clients_and_relays() {
    // Wire version 1 closes the connection without an answer.
    for (answer, version) in [
        (&b""[..], "wire version 1"),
        (b"KSTL\x09\x00\x01", "wire version 9"),
    ] {
        let fixture = Fixture::create_cluster(4);
        start_mock_replicas(&fixture, answer);
        let arguments = format!("relay --listen-address {}", find_free_address());
        let _relay = fixture.spawn(&arguments, "relay.log");

        for expected in [version, "wire version 4"] {
            fixture.expect_failure("status", expected);
            fixture.expect_failure("order buy ACME 1 --price 5 --timeout 1", expected);
            wait_until("the relay has logged the versions", || {
                fixture.read_file("relay.log").contains(expected)
            });
        }
    }
}

#[test]
fn replica_logs_and_answers_a_preface_of_another_wire_version() {
    let mut fixture = Fixture::create_cluster(4);
    fixture.start_replica(0);
    let address = get_replica_address(&fixture, 0);
    // Refusals of another kind must not use up the log's rate limit.
    drop(open_idle_connections(address));

    let mut stream = TcpStream::connect(address).unwrap();
    let mut answer = Vec::new();
    stream
        .write_all(&[&b"KSTL\x01\x00"[..], &[0; 85]].concat())
        .unwrap();
    stream.read_to_end(&mut answer).unwrap();

    assert_eq!(answer, b"KSTL\x04\x00\x01");
    wait_until("the replica has logged the versions", || {
        let log = fixture.read_file("replica-0/test.log");
        log.contains("wire version 1") && log.contains("wire version 4")
    });
}
