//! Logons that are refused, and messages that arrive while a session is not served.

use std::time::Duration;

use kestrel_book::Side;

use crate::day::{create_schedule, log_out};
use crate::recovery::{BUY, CONFIRMATION_DURATION, restart_gateway, start_with_orders};
use crate::resends::{NEXT_DAY, start_with_filled_order};
use crate::world::{ALPHA, World};

/// Connects ALPHA, whose first message has MsgSeqNum 1 and is `logon`.
fn connect_with_logon(world: &mut World, logon: &str) {
    world.connect(ALPHA, 0, true);
    let trader = &mut world.traders[ALPHA];
    trader.output.clear();
    trader.reset_sequences();
    trader.send_message(logon);
}

/// Returns a world in which ALPHA has hours and a resting order, and counts Logouts as QuickFIX does.
fn start_with_hours() -> World {
    let mut world = World::start_with_session(|session| {
        session.schedule = Some(create_schedule("08:00", "17:00"))
    });
    world.traders[ALPHA].counts_every_logout = true;
    (0..20).for_each(|_| _ = world.send_message("0"));
    world.send_message(&format!("D 11=X|{BUY}|38=10|59=1"));
    world.expect_message("150=0");
    world.run_for(CONFIRMATION_DURATION);
    world
}

fn send_early_logons(world: &mut World) {
    world.set_wall_time("2027-01-16T07:59:00Z");
    for _ in 0..3 {
        assert!(!world.try_log_on(ALPHA, 0, false));
    }
    world.set_wall_time(NEXT_DAY);
}

#[test]
fn logon_that_is_refused_for_its_next_expected_number_frees_no_name() {
    let (mut world, _) = start_with_filled_order();
    connect_with_logon(&mut world, "A 98=0|108=30|141=Y|789=6");
    world.settle();
    assert!(!world.traders[ALPHA].is_connected);
    world.log_on(ALPHA, true);
    world.send_message("H 11=X|54=1").expect_message("39=2");
}

#[test]
fn connection_whose_logon_is_rejected_is_closed_and_enters_no_order() {
    for fields in ["43=Y", "43=Y|122=20270115-09:00:00"] {
        let mut world = World::start();
        connect_with_logon(&mut world, &format!("A {fields}|98=0|108=30|141=Y"));
        world.traders[ALPHA].is_logged_on = true;
        world.send_message(&format!("D 11=X|{BUY}|38=1")).settle();
        assert_eq!(world.count_entries(), 0, "{fields}");
        assert!(!world.traders[ALPHA].is_connected, "{fields}");
    }
}

#[test]
fn engine_that_has_counted_the_logouts_before_its_new_day_gets_its_fills() {
    let mut world = start_with_hours();
    log_out(&mut world);
    world.enter_other_order(Side::Sell, 1, 10);
    world.traders[ALPHA].reset_sequences();
    send_early_logons(&mut world);
    world.log_on(ALPHA, false);
    world.expect_message("150=F|11=X");
}

#[test]
fn report_whose_number_an_engine_has_spent_on_a_logout_is_repeated() {
    let mut world = start_with_hours();
    world.enter_other_order(Side::Sell, 1, 10);
    world.expect_message("150=F");
    // The fill was lost with the connection.
    world.disconnect(ALPHA);
    world.traders[ALPHA].last_received -= 1;
    send_early_logons(&mut world);
    world.log_on(ALPHA, false);
    world.expect_message("150=F|11=X|97=Y");
}

#[test]
fn order_behind_a_gap_is_not_handled_by_a_deposed_gateway() {
    for step_count in 0..6 {
        let mut world = start_with_orders();
        world.send_message("0");
        world.traders[ALPHA].output.clear();
        world.send_message(&format!("D 11=early|{BUY}|38=1"));
        world.step_host(0).unwrap();
        while world.traders[ALPHA].output.is_empty() {
            world.run_for(Duration::from_millis(20));
        }
        let gap_fill = std::mem::take(&mut world.traders[ALPHA].output);

        world.start_gateway(1).unwrap();
        for _ in 0..500 {
            world.advance_clock();
            world.step_host(1).unwrap();
        }
        world.run_for(Duration::from_millis(20 * step_count));
        world.traders[ALPHA].output = gap_fill;
        world.settle();
        assert!(!world.traders[ALPHA].is_connected);
        assert_eq!(world.count_entries(), 2);
    }
}

/// QuickFIX drops its next connection if a refusal arrives when that one is due.
#[test]
fn standby_refuses_a_repeated_logon_as_soon_as_it_has_read_the_lease() {
    let mut world = World::start();
    world.start_gateway(1).unwrap();
    world.run_for(Duration::from_secs(3));
    assert!(!world.try_log_on(ALPHA, 1, true));
    world.connect(ALPHA, 1, true);
    world.run_for(Duration::from_millis(60));
    assert!(!world.traders[ALPHA].is_connected);

    world.stop_gateway(0);
    assert!(world.try_log_on(ALPHA, 1, true));
}

#[test]
fn request_that_waits_for_a_long_recovery_is_not_rejected_for_its_sending_time() {
    let mut world = start_with_orders();
    world.get_cluster().pace.event_percent = 0;
    restart_gateway(&mut world);
    world.log_on(ALPHA, false);
    world.send_message("F 11=cancel|41=rest|55=X|54=1");
    let sending_time = world.traders[ALPHA].now;
    world.run_for(Duration::from_secs(130));
    world.get_cluster().pace.event_percent = 100;
    world.expect_message("150=4|11=cancel");

    world.run_for(Duration::from_secs(130));
    world.traders[ALPHA].now = sending_time;
    world.send_message("0").expect_message("35=3|373=10");
}
