//! Which relays a client connects to, and which of those it trusts.

use std::fs;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use kestrel_client::{ClientId, Driver, Endpoints};
use kestrel_config::find_free_ports;

use crate::fixture::{Fixture, assert_contains, join_output, wait_until};

const FIRM_FILES: &str =
    "public/firm-0.toml public/firm-1.toml public/firm-2.toml public/firm-3.toml";

/// Only records connections.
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

/// Generates the keys of four firms, of which firm 0 names the relay at `relay_address`.
fn create_firms(relay_address: &str) -> Fixture {
    let fixture = Fixture::create_empty();
    let base_port = find_free_ports(4).unwrap();
    for id in 0..4 {
        let mut arguments = format!("keys firm --id {id} --address 127.0.0.1:{}", base_port + id);
        if id == 0 {
            arguments += &format!(" --relays {relay_address}");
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
    let fixture = create_firms(&relays[0].get_address());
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
    let fixture = create_firms(&own_relay.get_address());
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

/// Polls until the client is attached to a quorum by the route `expected_relay`. Returns whether it was ever attached
/// through a relay in that time.
fn wait_for_route(driver: &mut Driver, expected_relay: Option<usize>) -> bool {
    let mut has_used_relay = false;
    wait_until(&format!("the client uses relay {expected_relay:?}"), || {
        driver.poll(Duration::from_millis(10), |_, _| {}).unwrap();
        let attached_count = driver.get_attached_replicas(0).get_count();
        has_used_relay |= driver.get_relay(0).is_some() && attached_count > 0;
        driver.get_relay(0) == expected_relay && attached_count >= 3
    });
    has_used_relay
}

#[test]
fn client_uses_a_relay_only_while_its_firms_current_key_certifies_it() {
    let address = format!("127.0.0.1:{}", find_free_ports(1).unwrap());
    let fixture = create_firms(&address);
    fixture.run(&format!("cluster assemble --name venue {FIRM_FILES}"));
    for id in 0..4 {
        fixture.run(&format!("data init --replica {id}"));
    }
    let fixture = fixture.start();
    fixture.run("keys client --id 1000001");
    fixture.run("firm register 1000001 --firm 0");
    for directory in ["rival", "successor"] {
        fs::create_dir_all(fixture.get_path(directory).join("firms")).unwrap();
        for name in ["cluster.toml", "firms/firm-1.key"] {
            fs::copy(
                fixture.get_path(name),
                fixture.get_path(directory).join(name),
            )
            .unwrap();
        }
    }

    let format_arguments =
        |directory| format!("relay --dir {directory} --listen-address {address}");
    let start_relay = |directory| {
        let log_name = format!("{directory}/relay.log");
        let process = fixture.spawn(&format_arguments(directory), &log_name);
        wait_until("the relay listens", || {
            fixture.read_file(&log_name).contains("relaying")
        });
        process
    };
    fixture.expect_failure(&format_arguments("rival"), "`kestrel keys relay`");
    fixture.run(&format!(
        "keys relay --dir rival --firm 1 --address {address}"
    ));
    let relay = start_relay("rival");

    let (config, client) = (fixture.load_config(), ClientId(1_000_001));
    let key = fixture.get_directory().load_client_key(&config, client);
    let mut driver = Driver::new(Endpoints::from_config(&config)).unwrap();
    driver.add_client(client, Arc::new(key.unwrap()), Default::default());
    assert!(!wait_for_route(&mut driver, None));

    drop(relay);
    let relay = start_relay(".");
    wait_for_route(&mut driver, Some(0));

    let port = find_free_ports(1).unwrap();
    fixture.run(&format!(
        "keys firm --dir successor --id 0 --address 127.0.0.1:{port} --relays {address}"
    ));
    for firm in 1..4 {
        fixture.run(&format!(
            "firm approve member successor/public/firm-0.toml --firm {firm} --timeout 90"
        ));
    }
    wait_for_route(&mut driver, None);

    drop(relay);
    let _relay = start_relay("successor");
    wait_for_route(&mut driver, Some(0));
}
