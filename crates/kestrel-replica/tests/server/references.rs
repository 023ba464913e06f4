//! Proposals by reference (rule O11), over links whose two ends have different addresses.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_book::Operation;
use kestrel_client::{Acknowledgement, ClientId, Command, Driver, Endpoints, Event, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::SecretKey;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::client::{SubmitHints, ToReplica};
use kestrel_protocol::status::ReplicaState;
use kestrel_relay::{Relay, RelayOptions};

use crate::client_links::RawClient;
use crate::fixture::{Fixture, REPLICA_COUNT, wait_until};

const REQUEST_COUNT: usize = 200;
const ROUND_TRIP: Duration = Duration::from_millis(60);

fn start_cluster() -> (Fixture, Endpoints) {
    let fixture =
        Fixture::start(|options| options.listen_address.set_ip(Ipv4Addr::UNSPECIFIED.into()));
    let mut endpoints = Endpoints::from_config(&fixture.config);
    for address in &mut endpoints.replicas {
        *address = format!("127.0.0.2:{}", address.resolve().unwrap().port())
            .parse()
            .unwrap();
    }
    (fixture, endpoints)
}

/// Sends large envelopes, each after the previous one has completed, until every backup has assembled a proposal.
fn send_until_assembled(fixture: &Fixture, endpoints: Endpoints, mut relay: Option<Relay>) {
    let key = fixture
        .directory
        .load_client_key(&fixture.config, ClientId(0))
        .unwrap();
    let mut driver = Driver::new(endpoints).unwrap();
    let index = driver.add_client(ClientId(0), Arc::new(key), Default::default());
    driver
        .get_client(index)
        .open_session(SessionId(1), Acknowledgement::OnDelivery);
    let operation = codec::encode(&Operation::ListOrders { start: None });

    let mut unfinished_count = 1;
    wait_until("every backup has assembled a proposal", || {
        if let Some(relay) = &mut relay {
            relay.run(Duration::from_millis(1)).unwrap();
        }
        driver
            .poll(Duration::ZERO, |_, event| {
                assert!(matches!(event, Event::Opened { .. } | Event::Completed(_)));
                unfinished_count -= 1;
            })
            .unwrap();
        if unfinished_count > 0 || driver.get_relay(index).is_some() != relay.is_some() {
            return false;
        }

        unfinished_count = REQUEST_COUNT;
        for _ in 0..REQUEST_COUNT {
            let command = Command {
                operation: &operation,
                token: 0,
                options: Default::default(),
            };
            driver
                .get_client(index)
                .submit(SessionId(1), command)
                .unwrap();
        }
        let has_assembled = |id: &u16| {
            let metrics = fixture.get_server(*id).encode_metrics();
            let (_, count) = metrics
                .split_once("\nkestrel_assembled_proposals_total ")
                .unwrap();
            !count.starts_with('0')
        };
        (0..REPLICA_COUNT).filter(has_assembled).count() + 1 >= REPLICA_COUNT.into()
    });
}

#[test]
fn large_envelopes_of_a_direct_client_are_proposed_by_reference() {
    let (fixture, endpoints) = start_cluster();
    send_until_assembled(&fixture, endpoints, None);
}

#[test]
fn bundles_of_a_relay_are_proposed_by_reference() {
    let (fixture, mut endpoints) = start_cluster();
    let relay = Relay::bind(RelayOptions {
        cluster: Arc::clone(&fixture.config.cluster),
        replica_addresses: endpoints.replicas.clone(),
        configuration_files: None,
        listen_address: SocketAddr::from((Ipv4Addr::LOCALHOST, 0)),
        key: SecretKey::from_seed(&[1; 32]).get_link_key().clone(),
    })
    .unwrap();
    endpoints.relays = vec![relay.get_address().unwrap().to_string().parse().unwrap()];
    send_until_assembled(&fixture, endpoints, Some(relay));
}

/// Copies the bytes of `source` to `destination`, each after half of [`ROUND_TRIP`].
fn copy_with_delay(source: &TcpStream, destination: &TcpStream) {
    let [mut source, mut destination] =
        [source, destination].map(|stream| stream.try_clone().unwrap());
    destination.set_nodelay(true).unwrap();
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
            _ = sender.send((
                Instant::now() + ROUND_TRIP / 2,
                buffer[..byte_count].to_vec(),
            ));
        }
    });
    thread::spawn(move || {
        for (due_at, bytes) in receiver {
            thread::sleep(due_at - Instant::now());
            _ = destination.write_all(&bytes);
        }
        _ = destination.shutdown(Shutdown::Both);
    });
}

fn start_delaying_proxy(target: String) -> SocketAddr {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for downstream in listener.incoming().map_while(Result::ok) {
            if let Ok(upstream) = TcpStream::connect(&target) {
                copy_with_delay(&downstream, &upstream);
                copy_with_delay(&upstream, &downstream);
            }
        }
    });
    address
}

/// The backups forward each envelope after a round trip. The primary gets it just before the forwards, and proposes it
/// by reference, so the backups hold the batch almost three round trips after their forwards.
#[test]
fn client_that_withholds_its_copies_cannot_depose_a_distant_primary() {
    let fixture = Fixture::start(|options| {
        for address in &mut options.replica_addresses {
            *address = start_delaying_proxy(address.to_string()).into();
        }
    });
    let get_status = |id| fixture.get_server(id).get_status();
    wait_until("every replica is active", || {
        (0..REPLICA_COUNT).all(|id| get_status(id).state == ReplicaState::Active)
    });
    let connect_client = |id| RawClient::connect_to(&fixture, ReplicaId(id));
    let mut clients = Vec::from_iter((0..REPLICA_COUNT).map(connect_client));
    clients.iter_mut().for_each(RawClient::attach);

    for nonce in 1..=20 {
        let status = get_status(0);
        let frame = ToReplica::Submit {
            view: status.view,
            hints: SubmitHints {
                is_traced: false,
                is_copied: true,
            },
            submission: clients[0].create_acknowledgement(nonce),
        };
        for (index, client) in clients.iter_mut().enumerate() {
            if index != status.primary.to_index() {
                client.send_now(&frame);
            }
        }
        thread::sleep(ROUND_TRIP * 4 / 3);
        clients[status.primary.to_index()].send_now(&frame);
        thread::sleep(ROUND_TRIP * 9 / 4);
    }

    let metrics =
        String::from_iter((0..REPLICA_COUNT).map(|id| fixture.get_server(id).encode_metrics()));
    let mut miss_counts = metrics
        .lines()
        .filter_map(|line| line.strip_prefix("kestrel_missing_copies_total "));
    assert!(miss_counts.any(|count| count != "0"));
    assert_eq!(metrics.matches("reason=\"delay\"").count(), 0);
}
