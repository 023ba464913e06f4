//! Many traders that connect before any of them logs on.

use kestrel_config::find_free_ports;
use kestrel_transport::{ConnectionLimits, raise_descriptor_limit};

use super::socket_trader::SocketTrader;
use super::{start_gateway, write_private_file};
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
