//! Starts the gateway on the state that release 0.1.0 wrote. `write-gateway-sample.sh` shows what it holds.

use std::fs;

use serde_json::json;

use super::socket_trader::SocketTrader;
use super::{start_gateway, write_config};
use crate::fixture::{Fixture, wait_until};
use crate::upgrade_samples::extract_sample;

#[test]
fn released_state_opens_whole_and_its_orders_move_into_the_cluster() {
    let fixture = Fixture::create_empty();
    extract_sample("gateway", fixture.get_root());
    let port = write_config(&fixture, "takeover_seconds = 3");

    // A conversion that is interrupted for lack of a quorum changes nothing.
    drop(start_gateway(&fixture, "gateway", port));
    let fixture = fixture.start();
    let gateway = start_gateway(&fixture, "gateway", port);

    let mut beta = SocketTrader::log_on(port, "BETA", 4);
    beta.expect_message("35=A|34=4");
    beta.expect_message("34=5|150=F|11=offline|14=3|151=7");

    let mut alpha = SocketTrader::log_on(port, "ALPHA", 14);
    alpha.expect_message("35=A|34=11");
    for expected in [
        "34=12|150=0|11=take|59=3",
        "150=F|11=take|14=2|31=3.0000",
        "150=4|11=take|14=2|151=0",
        "150=5|11=move3|41=move2|37=1799365604122492|38=12|44=6.0000",
        "150=F|11=move3|14=1|151=11",
        "150=F|11=rest|1=ACCT|37=1799365604122489|14=5|151=5|6=7.0000",
        "150=0|11=late",
        "150=5|11=late2|41=late|38=7",
    ] {
        alpha.expect_message(expected);
    }
    alpha
        .send_message("2 7=3|16=3")
        .expect_message("34=3|43=Y|17=1-1799365604122491");
    alpha
        .send_message("D 11=done|55=DONE|54=1|38=1|40=1")
        .expect_message("150=8|103=6|39=4");
    alpha
        .send_message("H 11=move1|54=2")
        .expect_message("150=I|11=move3|39=1");
    assert!(!fixture.get_path("gateway-state/journal-0").exists());

    let list_names = |session| {
        let orders = fixture.read_json(&format!("order list --session {session}"));
        let names = orders
            .as_array()
            .unwrap()
            .iter()
            .map(|order| order["cl_ord_id"].clone());
        json!(names.collect::<Vec<_>>())
    };
    assert_eq!(list_names(1), json!(["rest", "move3", "late2"]));
    wait_until("BETA's order has its tag", || {
        list_names(2) == json!(["offline"])
    });

    drop(gateway);
    fs::remove_dir_all(fixture.get_path("gateway-state")).unwrap();
    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut beta = SocketTrader::log_on(port, "BETA", 1);
    beta.expect_message("35=A|34=1");
    // BETA has not confirmed its fill, of which only the lost directory had a report.
    beta.expect_message("35=B");
    beta.expect_message("150=I|11=offline|14=3|151=7");
    beta.send_message("F 11=end|41=offline|55=OFF|54=2")
        .expect_message("150=4|37=1799365604057362|14=3|6=5.0000");
}
