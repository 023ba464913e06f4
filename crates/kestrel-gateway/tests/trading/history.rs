//! A cluster that has lost the end of its history, as after `kestrel data recover`.

use std::time::Duration;

use kestrel_book::Side;

use crate::cluster::Pace;
use crate::recovery::{
    BUY, CONFIRMATION_DURATION, lose_directory, restart_gateway, start_with_orders,
};
use crate::world::{ALPHA, CLIENT, World};

#[derive(Clone, Copy, Debug, PartialEq)]
enum GatewayState {
    Running,
    Stopped,
    /// It runs, and has acquired its lease in the lost part.
    Restarted,
}

/// Interrupts the cluster, truncates its history, and then enters `other_order_count` orders of other clients, each
/// pair with a trade, before the gateway gets an answer.
fn recover_cluster(world: &mut World, history_length: usize, other_order_count: usize) {
    world.get_cluster().pace = Pace {
        execution_percent: 0,
        event_percent: 0,
        ..Pace::IMMEDIATE
    };
    world.run_for(Duration::from_secs(5));
    world.get_cluster().truncate_history(history_length);
    for index in 0..other_order_count {
        world.enter_other_order([Side::Sell, Side::Buy][index % 2], 1, 500);
    }
    world.get_cluster().pace = Pace::IMMEDIATE;
}

#[track_caller]
fn expect_loss_notice(world: &mut World) {
    world.run_for(Duration::from_secs(3));
    world.expect_message("35=B").assert_text_contains("lost");
}

#[test]
fn lost_orders_cancels_and_fills_are_reconciled() {
    use GatewayState::{Restarted, Running, Stopped};
    for state in [Running, Stopped, Restarted] {
        for other_order_count in [0, 200] {
            let mut world = start_with_orders();
            let history_length = world.get_cluster().get_history_length();
            if state == Restarted {
                restart_gateway(&mut world);
                world.log_on(ALPHA, false);
            }
            world.enter_other_order(Side::Sell, 1, 10);
            world.expect_message("150=F|11=rest|14=5");
            world
                .send_message("F 11=cancel|41=rest|55=X|54=1")
                .expect_message("150=4");
            world
                .send_message(&format!("D 11=lost|{BUY}|38=1"))
                .expect_message("150=0");

            if state == Stopped {
                world.kill_gateway(0);
            }
            recover_cluster(&mut world, history_length, other_order_count);
            if state == Stopped {
                world.start_gateway(0).unwrap();
                world.log_on(ALPHA, false);
            }
            expect_loss_notice(&mut world);
            world.expect_message("150=I|39=1|11=rest|14=4|151=6");
            world.expect_message("150=3|11=lost|151=0");
            world.expect_silence();

            world.enter_other_order(Side::Sell, 2, 10);
            world.expect_message("150=F|11=rest|14=6");
            world
                .send_message("F 11=again|41=rest|55=X|54=1")
                .expect_message("150=4|14=6");
            world.run_for(Duration::from_secs(40));
            world.expect_silence();
        }
    }
}

#[test]
fn lost_passive_fill_is_noticed_without_a_lost_request_of_the_gateway() {
    let mut world = start_with_orders();
    world.get_cluster().pace.execution_percent = 0;
    let history_length = world.get_cluster().get_history_length();
    world.enter_other_order(Side::Sell, 1, 10);
    world.expect_message("150=F|11=rest|14=5");

    recover_cluster(&mut world, history_length, 20);
    expect_loss_notice(&mut world);
    world.expect_message("150=I|11=rest|14=4");
}

#[test]
fn lost_result_is_noticed_although_its_event_never_arrived() {
    let mut world = start_with_orders();
    world.get_cluster().pace.event_percent = 0;
    let history_length = world.get_cluster().get_history_length();
    world
        .send_message(&format!("D 11=lost|{BUY}|38=1"))
        .expect_message("150=0");

    recover_cluster(&mut world, history_length, 0);
    expect_loss_notice(&mut world);
    world.expect_message("150=I|11=rest");
    world.expect_message("150=3|11=lost");
}

#[test]
fn loss_without_an_event_of_the_key_is_not_announced_and_skips_no_later_fill() {
    let mut world = start_with_orders();
    let history_length = world.get_cluster().get_history_length();
    for index in 0..20 {
        world.enter_other_order([Side::Sell, Side::Buy][index % 2], 1, 500);
    }
    world.run_for(Duration::from_secs(2));

    recover_cluster(&mut world, history_length, 0);
    world.enter_other_order(Side::Sell, 1, 10);
    world.run_for(Duration::from_secs(3));
    world.expect_message("150=F|11=rest|14=5");
    world.expect_silence();
}

#[test]
fn standby_that_starts_first_announces_the_loss_once() {
    let mut world = start_with_orders();
    let history_length = world.get_cluster().get_history_length();
    world.enter_other_order(Side::Sell, 6, 10);
    world.expect_message("150=F|11=rest|39=2");
    world.stop_gateway(0);
    recover_cluster(&mut world, history_length, 0);

    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    expect_loss_notice(&mut world);
    world.expect_message("150=I|11=rest|151=6");
    world.run_for(CONFIRMATION_DURATION);

    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    world.expect_silence();
}

#[test]
fn standby_announces_the_loss_of_a_whole_session_once() {
    for has_earlier_standby in [false, true] {
        let mut world = start_with_orders();
        world.stop_gateway(0);
        recover_cluster(&mut world, 0, 0);
        world.get_cluster().forget_sessions();
        if has_earlier_standby {
            lose_directory(&mut world);
            world.run_for(CONFIRMATION_DURATION);
        }
        lose_directory(&mut world);
        world.log_on(ALPHA, true);
        expect_loss_notice(&mut world);
        world.run_for(CONFIRMATION_DURATION);

        lose_directory(&mut world);
        world.log_on(ALPHA, true);
        world.expect_silence();
    }
}

/// Returns a world in which a salvage has lost the standby's whole term, with a fill and `heartbeat_count` Heartbeats. The
/// first gateway has been started again.
fn lose_term_of_standby(heartbeat_count: usize) -> World {
    let mut world = start_with_orders();
    world.run_for(CONFIRMATION_DURATION);
    world.kill_gateway(0);
    let history_length = world.get_cluster().get_history_length();
    world.start_gateway(1).unwrap();
    assert!(world.try_log_on(ALPHA, 1, true));
    world.enter_other_order(Side::Sell, 1, 10);
    world.expect_message("150=F|11=rest|14=5");
    for _ in 0..heartbeat_count {
        world.send_message("0");
    }
    world.kill_gateway(1);
    recover_cluster(&mut world, history_length, 0);
    world.start_gateway(0).unwrap();
    world
}

#[test]
fn restarted_gateway_announces_the_loss_of_the_whole_term_of_its_standby() {
    let mut world = lose_term_of_standby(0);
    assert!(!world.try_log_on(ALPHA, 0, false));
    world.log_on(ALPHA, true);
    expect_loss_notice(&mut world);
    world.expect_message("150=I|11=rest|14=4");
    world.run_for(CONFIRMATION_DURATION);
    world.log_on(ALPHA, true);
    world.expect_silence();
}

#[test]
#[should_panic(expected = "known issue: the trader gets no News")]
fn known_issue_trader_that_keeps_the_sequence_of_a_lost_term_gets_no_news() {
    let mut world = lose_term_of_standby(100);
    world.log_on(ALPHA, false);
    let mut messages = world.traders[ALPHA].inbox.iter();
    assert!(
        messages.any(|message| message.get_value(35) == Some("B")),
        "known issue: the trader gets no News"
    );
}

#[test]
fn retransmission_after_a_lossless_salvage_is_entered() {
    let mut world = start_with_orders();
    world.run_for(CONFIRMATION_DURATION);
    world.kill_gateway(0);
    world.send_message("F 11=cancel|41=rest|55=X|54=1");
    let history_length = world.get_cluster().get_history_length();
    recover_cluster(&mut world, history_length, 0);
    world.get_cluster().skip_epochs();
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.run_for(Duration::from_secs(3));

    world.expect_message("150=4|11=cancel");
    world.expect_silence();
}

#[test]
fn salvage_does_not_hide_a_refusal_that_an_older_directory_lacks() {
    let mut world = start_with_orders();
    world.run_for(CONFIRMATION_DURATION);
    let image = world.hosts[0].disk.copy_image();
    world.get_cluster().suspended_clients.insert(CLIENT);
    world.send_message(&format!("D 11=refused|{BUY}|38=1"));
    world.expect_message("380=4");
    world.kill_gateway(0);
    world.hosts[0].disk.restore_image(image);
    world.get_cluster().reinstate_clients();
    let history_length = world.get_cluster().get_history_length();
    recover_cluster(&mut world, history_length, 0);
    world.get_cluster().skip_epochs();

    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.expect_message("35=j|379=refused|380=0");
}
