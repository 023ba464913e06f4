//! Which relays a client connects to. The relays are listeners that only record a connection.

use std::fs;
use std::net::TcpListener;

use kestrel_config::find_free_ports;

use crate::fixture::{Fixture, assert_contains, join_output};

const FIRM_FILES: &str =
    "public/firm-0.toml public/firm-1.toml public/firm-2.toml public/firm-3.toml";

struct Relay(TcpListener);

impl Relay {
    fn bind() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Self(listener)
    }

    fn get_address(&self) -> String {
        self.0.local_addr().unwrap().to_string()
    }

    fn take_connection_count(&self) -> usize {
        std::iter::from_fn(|| self.0.accept().ok()).count()
    }
}

/// Generates the keys of four firms, of which firm 0 names `relay`.
fn create_firms(relay: &Relay) -> Fixture {
    let fixture = Fixture::create_empty();
    let base_port = find_free_ports(4).unwrap();
    for id in 0..4 {
        let mut arguments = format!("keys firm --id {id} --address 127.0.0.1:{}", base_port + id);
        if id == 0 {
            arguments += &format!(" --relays {}", relay.get_address());
        }
        fixture.run(&arguments);
    }
    fixture
}

/// Runs a command of `client` for long enough to try a second route, and returns its output.
fn try_routes(fixture: &Fixture, client: u32) -> String {
    if client >= 1_000_000 {
        fixture.run(&format!("keys client --id {client}"));
    }
    join_output(&fixture.collect_output(&format!("order list --client {client} --timeout 1.5")))
}

#[test]
fn client_uses_only_the_relays_that_its_firm_names() {
    let relays = [Relay::bind(), Relay::bind()];
    let fixture = create_firms(&relays[0]);
    let address = relays[1].get_address();
    for (argument, expected) in [
        (address.clone(), "expected FIRM=HOST:PORT"),
        (format!("9={address}"), "firm 9, which has no firm file"),
    ] {
        fixture.expect_failure(
            &format!("cluster assemble --name venue --relays {argument} {FIRM_FILES}"),
            expected,
        );
    }
    fixture.run(&format!(
        "cluster assemble --name venue --relays 1={address} {FIRM_FILES}"
    ));

    for (client, expected) in [
        (1_000_001, [true, false]),
        (2_000_002, [false, true]),
        (3_000_001, [false, false]),
    ] {
        try_routes(&fixture, client);
        let actual = relays
            .each_ref()
            .map(|relay| relay.take_connection_count() > 0);
        assert_eq!(actual, expected, "client {client}");
    }
}

#[test]
fn relay_that_no_firm_names_gets_no_connection() {
    let [own_relay, unowned_relay] = [Relay::bind(), Relay::bind()];
    let fixture = create_firms(&own_relay);
    fixture.run(&format!("cluster assemble --name development {FIRM_FILES}"));
    let entry = format!("relays = [\"{}\"]", unowned_relay.get_address());
    let text = fixture
        .read_file("cluster.toml")
        .replacen("relays = []", &entry, 1);
    fs::write(fixture.get_path("cluster.toml"), text).unwrap();

    assert_contains(&try_routes(&fixture, 2_000_001), "are not used");
    assert_eq!(unowned_relay.take_connection_count(), 0);
}

#[test]
fn relay_of_a_development_cluster_serves_every_firm() {
    let relay = Relay::bind();
    let fixture = Fixture::create_empty();
    let base_port = find_free_ports(4).unwrap();
    fixture.run(&format!(
        "cluster init --replicas 4 --base-port {base_port} --relays {}",
        relay.get_address()
    ));
    for client in [0, 3] {
        try_routes(&fixture, client);
        assert!(relay.take_connection_count() > 0, "client {client}");
    }
}
