//! Proposals by reference (rule O11), over links whose two ends have different addresses.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use kestrel_book::Operation;
use kestrel_client::{Acknowledgement, ClientId, Command, Driver, Endpoints, Event, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::SecretKey;
use kestrel_relay::{Relay, RelayOptions};

use crate::fixture::{Fixture, REPLICA_COUNT, wait_until};

const REQUEST_COUNT: usize = 200;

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
