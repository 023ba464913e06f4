//! When a Logon is accepted: with many other connections, and within the hours of a time zone.

use kestrel_config::find_free_ports;
use kestrel_transport::{ConnectionLimits, raise_descriptor_limit};

use super::socket_trader::SocketTrader;
use super::{start_gateway, write_config, write_private_file};
use crate::fixture::Fixture;

#[test]
fn every_configured_session_can_be_connecting_at_once() {
    raise_descriptor_limit().unwrap();
    let session_count = ConnectionLimits::detect().anonymous_max + 200;
    let comp_ids = Vec::from_iter((0..session_count).map(|id| &*format!("T{id}").leak()));

    let fixture = Fixture::create_empty();
    let port = find_free_ports(1).unwrap();
    let mut config = format!("listen_address = '127.0.0.1:{port}'\n");
    for (id, comp_id) in comp_ids.iter().enumerate() {
        config += &format!("[[session]]\ncomp_id = '{comp_id}'\nid = {id}\npassword = 'secret'\n");
    }
    write_private_file(&fixture, "gateway.toml", &config);
    let _gateway = start_gateway(&fixture, "gateway --echo", port);

    let mut traders = Vec::from_iter(
        comp_ids
            .iter()
            .map(|comp_id| SocketTrader::connect(port, comp_id, 1)),
    );
    // The first answer shows that the gateway has accepted all connections.
    for trader in traders.iter_mut().rev() {
        trader
            .send_message("A 98=0|108=0|554=secret")
            .expect_message("35=A");
    }
}

#[test]
fn schedule_takes_the_time_zones_of_the_command_line() {
    let fixture = Fixture::create_empty();
    let write_schedule = |time_zone: &str| {
        let port = write_config(&fixture, "");
        let schedule = format!("schedule = {{ time_zone = '{time_zone}' }}");
        write_private_file(
            &fixture,
            "gateway.toml",
            &(fixture.read_file("gateway.toml") + &schedule),
        );
        port
    };

    for time_zone in ["UTC", "JST-9"] {
        let port = write_schedule(time_zone);
        let _gateway = start_gateway(&fixture, "gateway --echo", port);
        SocketTrader::log_on(port, "BETA", 1).expect_message("35=A");
    }
    for time_zone in ["UTC+9", "Nowhere/Town"] {
        write_schedule(time_zone);
        fixture.expect_failure("gateway --echo", &format!("{time_zone:?} of session BETA"));
    }
}
