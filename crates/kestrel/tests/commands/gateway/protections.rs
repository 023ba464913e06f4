//! The cluster's refusals, halts and protections, as a trader sees them through the real client library.

use std::time::Duration;

use super::socket_trader::SocketTrader;
use super::{SELL, start_cluster, start_gateway, write_config, write_private_file};
use crate::administration::{approve_as_quorum, order_invalid_signature};
use crate::fixture::{Fixture, wait_until};

fn log_on(port: u16, comp_id: &'static str) -> SocketTrader {
    let mut trader = SocketTrader::log_on(port, comp_id, 1);
    trader.expect_message("35=A");
    trader
}

/// Adds `settings` to the session ALPHA.
fn configure_session(fixture: &Fixture, settings: &str) {
    let config = fixture.read_file("gateway.toml");
    let config = config.replacen("password", &format!("{settings}\npassword"), 1);
    write_private_file(fixture, "gateway.toml", &config);
}

#[tokio::test]
async fn suspended_key_rejects_orders_and_reports_fills() {
    let fixture = Fixture::create_cluster(4);
    order_invalid_signature(&fixture).await;
    let fixture = fixture.start();
    let port = write_config(&fixture, "client = 1");
    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = log_on(port, "BETA");
    trader
        .send_message(&format!("D 11=a|{SELL}"))
        .expect_message("150=0");

    approve_as_quorum(&fixture, "suspend 1");
    trader
        .send_message(&format!("D 11=b|{SELL}"))
        .expect_message("35=j|379=b|58=This request was not executed: a quorum of firms has suspended the client");
    fixture.run("order buy KES 4 --price 5 --client 2");
    trader.expect_message("150=F|11=a|14=4");
}

#[test]
fn session_past_the_quota_gets_rejections_and_stops_no_other() {
    let (fixture, port) = start_cluster();
    // The gateway has two sessions of its own.
    fixture.run("firm set-quotas 0 sessions=3 --firm 0");
    let _gateway = start_gateway(&fixture, "gateway", port);
    for (comp_id, expected) in [("ALPHA", "150=0"), ("BETA", "35=j|380=4")] {
        log_on(port, comp_id)
            .send_message(&format!("D 11=a|{SELL}"))
            .expect_message(expected);
    }
}

#[test]
fn halts_reach_the_trader() {
    let (fixture, port) = start_cluster();
    approve_as_quorum(&fixture, "halt OTHER");
    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = log_on(port, "ALPHA");
    trader.expect_notice("35=f|55=OTHER|326=2");

    for (change, expected) in [
        ("halt KES", "35=f|55=KES|326=2"),
        ("resume KES", "35=f|55=KES|326=3"),
        ("halt-market", "35=h|340=1"),
    ] {
        approve_as_quorum(&fixture, change);
        trader.expect_notice(expected);
    }
    trader
        .send_message(&format!("D 11=a|{SELL}"))
        .expect_message("150=8|103=2");
}

#[test]
fn order_that_waits_through_an_outage_is_rejected_at_its_maximum_age() {
    let (mut fixture, port) = start_cluster();
    configure_session(&fixture, "order_age_max_ms = 500");
    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = log_on(port, "ALPHA");

    (2..4).for_each(|id| fixture.stop_replica(id));
    trader.expect_notice("35=h|340=1");
    trader.send_message(&format!("D 11=a|{SELL}"));
    // Batch time can be behind the clocks by `clock_skew_max_us`.
    std::thread::sleep(Duration::from_secs(3));
    (2..4).for_each(|id| fixture.start_replica(id));
    trader.expect_message("150=8|103=8|11=a");
}

#[test]
fn orders_are_canceled_when_the_connection_ends_and_when_the_gateway_dies() {
    let (fixture, port) = start_cluster();
    configure_session(&fixture, "cancel_on_disconnect = true");
    let gateway = start_gateway(&fixture, "gateway", port);
    let wait_for_empty_book = || {
        wait_until("the order is canceled", || {
            fixture
                .run("book KES --client 1")
                .contains("No resting orders")
        });
    };

    let mut trader = log_on(port, "ALPHA");
    trader
        .send_message(&format!("D 11=a|{SELL}"))
        .expect_message("150=0");
    let next_number = trader.get_next_number();
    drop(trader);
    wait_for_empty_book();

    let mut trader = SocketTrader::log_on(port, "ALPHA", next_number);
    trader.expect_message("35=A");
    // The order's Canceled and the OrderMassCancelReport can arrive in either order.
    for _ in 0..2 {
        trader.expect_message("56=ALPHA");
    }
    trader
        .send_message(&format!("D 11=b|{SELL}"))
        .expect_message("150=0|11=b");
    drop(gateway);
    wait_for_empty_book();
}

#[test]
fn order_of_a_vanished_trader_is_canceled_although_a_report_is_unacknowledged() {
    /// Over three times the gateway's limit, and far below the kernel's 15 minutes.
    const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(90);
    let (fixture, port) = start_cluster();
    configure_session(&fixture, "cancel_on_disconnect = true");
    let _gateway = start_gateway(&fixture, "gateway", port);
    let mut trader = log_on(port, "ALPHA");
    trader
        .send_message(&format!("D 11=a|{SELL}"))
        .expect_message("150=0");

    trader.drop_incoming_packets();
    fixture.run("order buy KES 1 --price 1000 --client 1");

    let deadline = std::time::Instant::now() + CANCELLATION_TIMEOUT;
    let has_order = || {
        !fixture
            .run("book KES --client 1")
            .contains("No resting orders")
    };
    assert!(has_order());
    while has_order() {
        assert!(
            std::time::Instant::now() < deadline,
            "the order still rests"
        );
        std::thread::sleep(Duration::from_secs(1));
    }
}
