//! What a trader is told while the cluster refuses the gateway's requests or does not answer.

use std::time::Duration;

use kestrel_book::Side;
use kestrel_gateway::GatewayState;
use kestrel_protocol::quota::ReachedLimit;

use crate::cluster::Pace;
use crate::failover::NEW_CLIENT;
use crate::recovery::{BUY, lose_directory, restart_gateway, start_with_orders};
use crate::world::{ALPHA, CLIENT, World, get_session_id};

/// The gateway tries to open a refused session again within this time.
const RETRY_DURATION: Duration = Duration::from_secs(11);

#[test]
fn suspended_key_rejects_orders_for_good_and_still_reports_fills() {
    let mut world = start_with_orders();
    world.get_cluster().suspended_clients.insert(CLIENT);
    for name in ["first", "second"] {
        world
            .send_message(&format!("D 11={name}|{BUY}|38=1"))
            .expect_message(&format!("35=j|379={name}|380=4"))
            .assert_text_contains("suspended");
    }
    world.enter_other_order(Side::Sell, 1, 10);
    world.expect_message("150=F|11=rest|14=5");
    world.run_for(RETRY_DURATION);
    world
        .expect_notice("35=h|340=1")
        .assert_text_contains("suspended");

    world.get_cluster().reinstate_clients();
    world.run_for(RETRY_DURATION);
    world.expect_notice("35=h|340=2");
    world.expect_silence();
    assert_eq!(world.count_entries(), 2);
    world
        .send_message(&format!("D 11=first|{BUY}|38=1"))
        .expect_message("150=0");
}

#[test]
fn order_that_executed_just_before_a_suspension_is_not_rejected() {
    let mut world = start_with_orders();
    world.get_cluster().pace = Pace {
        result_percent: 0,
        event_percent: 0,
        ..Pace::IMMEDIATE
    };
    world
        .send_message(&format!("D 11=executed|{BUY}|38=1"))
        .expect_silence();
    world.get_cluster().drop_results(get_session_id(ALPHA));
    world.get_cluster().suspended_clients.insert(CLIENT);
    world.get_cluster().pace.result_percent = 100;
    world
        .send_message(&format!("D 11=refused|{BUY}|38=1"))
        .expect_silence();

    world.get_cluster().pace = Pace::IMMEDIATE;
    world.expect_message("150=0|11=executed");
    world.expect_message("35=j|379=refused");
    world.expect_silence();
}

#[test]
fn gateway_that_starts_with_a_suspended_key_says_so_at_the_logon() {
    let mut world = start_with_orders();
    world.get_cluster().suspended_clients.insert(CLIENT);
    restart_gateway(&mut world);
    assert!(!world.try_log_on(ALPHA, 0, false));
    let text = world.traders[ALPHA].logout_text.clone().unwrap();
    assert!(text.contains("suspended"), "{text}");

    world.get_cluster().reinstate_clients();
    world.run_for(RETRY_DURATION);
    world.log_on(ALPHA, false);
    world
        .send_message("H 11=rest|54=1")
        .expect_message("150=I|151=6");
}

#[test]
fn session_past_the_quota_rejects_orders_with_the_limit() {
    let mut world = start_with_orders();
    world
        .get_cluster()
        .take_session(CLIENT, get_session_id(ALPHA));
    world
        .get_cluster()
        .refused_sessions
        .insert(get_session_id(ALPHA));
    for name in ["first", "second"] {
        world
            .send_message(&format!("D 11={name}|{BUY}|38=1"))
            .expect_message(&format!("35=j|379={name}|380=4"))
            .assert_text_contains("quota sessions");
    }

    restart_gateway(&mut world);
    world.enter_other_order(Side::Sell, 1, 10);
    world.log_on(ALPHA, false);
    world.expect_message("150=F|11=rest|14=5");

    world.get_cluster().refused_sessions.clear();
    world.run_for(RETRY_DURATION);
    assert_eq!(world.count_entries(), 2);
    world
        .send_message(&format!("D 11=first|{BUY}|38=1"))
        .expect_message("150=0");
}

#[test]
fn order_that_stays_throttled_is_rejected_with_the_limit() {
    let mut world = World::start();
    world.get_cluster().refusal_limit = ReachedLimit::WorkShare(250);
    world
        .get_cluster()
        .refusal_counts
        .insert(get_session_id(ALPHA), 1);
    world
        .send_message(&format!("D 11=X|{BUY}|38=1"))
        .expect_message("35=j|379=X|380=4")
        .assert_text_contains("share of execution");
}

#[test]
fn traders_are_told_of_a_cluster_without_a_quorum_and_of_its_return() {
    let mut world = start_with_orders();
    assert_eq!(world.traders[ALPHA].notices.front(), None);
    world.get_cluster().pace.execution_percent = 0;
    world.send_message(&format!("D 11=X|{BUY}|38=1"));
    world.run_for(Duration::from_secs(4));
    world
        .expect_notice("35=h|340=1")
        .assert_text_contains("quorum");

    world.log_on(ALPHA, false);
    world.expect_notice("35=h|340=1");
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.expect_notice("35=h|340=2");
    world.expect_message("150=0|11=X");
    world.expect_silence();

    world.log_on(ALPHA, false);
    assert_eq!(world.traders[ALPHA].notices.front(), None);
}

#[test]
fn stalled_event_stream_is_announced_until_its_fills_are_reported() {
    let mut world = start_with_orders();
    world.get_cluster().pace.event_percent = 0;
    world.enter_other_order(Side::Sell, 1, 10);
    world.run_for(RETRY_DURATION);
    world
        .expect_notice("35=h|340=1")
        .assert_text_contains("no events");

    world.get_cluster().pace = Pace::IMMEDIATE;
    world.expect_message("150=F|11=rest|14=5");
    world.expect_notice("35=h|340=2");
}

#[test]
fn refused_gateway_without_its_state_sends_a_logout_only_to_a_trader_that_resets() {
    let mut world = start_with_orders();
    world.get_cluster().suspended_clients.insert(CLIENT);
    lose_directory(&mut world);
    assert!(!world.try_log_on(ALPHA, 0, false));
    assert!(!world.traders[ALPHA].is_connected);
    assert_eq!(world.traders[ALPHA].logout_text, None);

    assert!(!world.try_log_on(ALPHA, 0, true));
    let logout_text = world.traders[ALPHA].logout_text.clone().unwrap();
    assert!(logout_text.contains("suspended"), "{logout_text}");

    world.get_cluster().reinstate_clients();
    world.run_for(RETRY_DURATION);
    world.log_on(ALPHA, true);
}

#[test]
fn gateway_restarts_at_a_full_sessions_quota_and_refuses_no_logon() {
    let mut world = start_with_orders();
    world.get_cluster().refuse_new_reserved_sessions(CLIENT);
    // A single start can draw the open session by chance.
    for index in 0..5 {
        restart_gateway(&mut world);
        world.connect(ALPHA, 0, false);
        world.run_for(Duration::from_secs(3));
        world.send_message(&format!("D 11={index}|{BUY}|38=1"));
        world.expect_message("150=0");
    }
}

#[test]
fn key_is_replaced_at_a_full_sessions_quota() {
    let mut world = start_with_orders();
    world.stop_gateway(0);
    world.get_cluster().refuse_new_reserved_sessions(CLIENT);
    world.hosts[0].config.client = NEW_CLIENT;
    world.start_gateway(0).unwrap();
    assert_eq!(world.get_cluster().get_order_count(), 0);
}

#[test]
fn gateway_without_an_open_session_is_refused_at_a_full_sessions_quota() {
    let mut world = World::new(0);
    world.get_cluster().refuse_new_reserved_sessions(CLIENT);
    world.start_gateway(0).unwrap();
    world.run_for(Duration::from_secs(3));
    assert_eq!(world.hosts[0].get_state(), Some(GatewayState::Refused));
}

#[test]
fn refused_gateway_with_an_older_directory_reuses_no_number() {
    let mut world = World::start();
    let image = world.hosts[0].disk.copy_image();
    for _ in 0..2 {
        restart_gateway(&mut world);
        world.log_on(ALPHA, false);
    }
    let mut used_number = world.traders[ALPHA].last_received;
    world.kill_gateway(0);
    world.hosts[0].disk.restore_image(image);
    world.get_cluster().suspended_clients.insert(CLIENT);

    world.start_gateway(0).unwrap();
    for _ in 0..2 {
        assert!(!world.try_log_on(ALPHA, 0, false));
        let logout_number = world.traders[ALPHA].logout_number.unwrap();
        assert!(logout_number > used_number, "{logout_number}");
        used_number = logout_number;
    }
}

#[test]
fn logout_after_a_reset_gives_a_refused_gateway_no_sequence_to_continue() {
    let mut world = start_with_orders();
    world.get_cluster().suspended_clients.insert(CLIENT);
    lose_directory(&mut world);
    assert!(!world.try_log_on(ALPHA, 0, true));
    assert!(world.traders[ALPHA].logout_text.take().is_some());

    for _ in 0..2 {
        assert!(!world.try_log_on(ALPHA, 0, false));
        assert!(!world.traders[ALPHA].is_connected);
        assert_eq!(world.traders[ALPHA].logout_text, None);
        restart_gateway(&mut world);
    }
}
