//! Trading days: the expiry of orders, new sequences and ClOrdIDs, session hours, and the notices of the venue's phase.

use std::time::Duration;

use kestrel_book::{MarketOperation, Operation, Schedule, Side};
use kestrel_protocol::codec;
use kestrel_protocol::state_machine::Authority;

use crate::recovery::{BUY, lose_directory, restart_gateway, start_with_orders};
use crate::world::{ALPHA, World};

const NEXT_DAY: &str = "2027-01-16T08:00:00Z";

pub fn create_schedule(open: &str, close: &str) -> Schedule {
    Schedule {
        open: open.parse().unwrap(),
        close: close.parse().unwrap(),
        ..Schedule::default()
    }
}

pub fn log_out(world: &mut World) {
    world.traders[ALPHA].send_logout();
    world.settle();
    world.disconnect(ALPHA);
}

/// Logs on with MsgSeqNum 1 and without ResetSeqNumFlag.
fn try_first_logon(world: &mut World) -> bool {
    world.traders[ALPHA].reset_sequences();
    world.try_log_on(ALPHA, 0, false)
}

#[test]
fn orders_expire_by_their_time_in_force() {
    let mut world = World::start();
    for (name, terms) in [
        ("time", "59=6|126=20270115-09:00:00"),
        ("day", "59=0"),
        ("date", "59=6|432=20270116"),
        ("open", "59=1"),
    ] {
        world
            .send_message(&format!("D 11={name}|{BUY}|38=5|{terms}"))
            .expect_message("150=0");
    }
    log_out(&mut world);

    for (time, name) in [
        ("2027-01-15T09:00:00Z", "time"),
        ("2027-01-16T00:00:00Z", "day"),
        ("2027-01-17T00:00:00Z", "date"),
    ] {
        world.set_wall_time(time);
        world.log_on(ALPHA, false);
        let report = world.expect_message(&format!("150=C|39=C|11={name}|151=0"));
        let order_id = report.get_value(37).unwrap();
        world.expect_silence();
        world
            .send_message(&format!("H 11={name}|37={order_id}|54=1"))
            .expect_message("150=I|39=C");
    }
    assert_eq!(world.get_cluster().get_order_count(), 1);
}

#[test]
fn contradictory_or_past_expiry_is_rejected_and_a_replace_keeps_it() {
    let mut world = World::start();
    for (terms, expected) in [
        ("432=20270120", "103=11|58=tag 432 needs TimeInForce 6"),
        (
            "59=1|126=20270120-00:00:00",
            "103=11|58=tag 126 needs TimeInForce 6",
        ),
        ("59=6", "103=11"),
        ("59=6|432=20270120|126=20270120-00:00:00", "103=11"),
        ("59=6|432=20270114", "103=4"),
    ] {
        world
            .send_message(&format!("D 11=X|{BUY}|38=5|{terms}"))
            .expect_message(&format!("150=8|{expected}"));
    }

    world
        .send_message(&format!("D 11=a|{BUY}|38=5|59=6|432=20270120"))
        .expect_message("150=0");
    world
        .send_message(&format!("G 11=b|41=a|{BUY}|38=6|59=0"))
        .expect_message("35=9|434=2");
    world
        .send_message(&format!("G 11=b|41=a|{BUY}|38=6"))
        .expect_message("150=5|59=6|432=20270120");
    world
        .send_message(&format!("G 11=c|41=b|{BUY}|38=7|59=6|432=20270120"))
        .expect_message("150=5");
}

#[test]
fn next_day_starts_the_sequences_and_names_again_and_brings_the_unreported_fills() {
    let cases = [
        (None, "97="),
        (Some(World::stop_gateway as fn(&mut World, usize)), "97="),
        (Some(World::kill_gateway), "97=Y"),
    ];
    for (end_gateway, expected_flag) in cases {
        let mut world = start_with_orders();
        world
            .send_message("D 11=open|55=Y|54=1|40=2|44=1|38=1|59=1")
            .expect_message("150=0");
        log_out(&mut world);
        world.enter_other_order(Side::Sell, 1, 10);
        world.set_wall_time(NEXT_DAY);
        if let Some(end_gateway) = end_gateway {
            end_gateway(&mut world, 0);
            world.start_gateway(0).unwrap();
        }

        assert!(try_first_logon(&mut world));
        world.expect_message(&format!("150=F|11=rest|14=5|34=2|{expected_flag}"));
        world.expect_message("150=C|11=rest|14=5");
        world
            .send_message(&format!("D 97=Y|11=done|{BUY}|38=3"))
            .expect_message("35=j|380=0");
        for name in ["done", "rest"] {
            let order = format!("D 11={name}|{BUY}|38=1");
            world.send_message(&order).expect_message("150=0");
            world.send_message(&order).expect_message("150=8|103=6");
        }
        world
            .send_message(&format!("D 11=open|{BUY}|38=1"))
            .expect_message("150=8|103=6");

        // The day has had its reset.
        log_out(&mut world);
        assert!(!try_first_logon(&mut world));
        assert!(
            world.traders[ALPHA]
                .logout_text
                .as_ref()
                .unwrap()
                .contains("too low")
        );
    }
}

#[test]
fn first_answered_logon_of_a_day_may_follow_unanswered_ones() {
    let mut world = start_with_orders();
    log_out(&mut world);
    world.set_wall_time(NEXT_DAY);
    world.traders[ALPHA].reset_sequences();
    world.traders[ALPHA].connect(false);
    world.log_on(ALPHA, false);
    world.expect_message("150=C|11=rest");
    world
        .send_message(&format!("D 11=done|{BUY}|38=1"))
        .expect_message("150=0");
}

#[test]
fn retransmitted_order_with_a_name_of_the_previous_day_executes_once() {
    let mut world = start_with_orders();
    log_out(&mut world);
    world.set_wall_time(NEXT_DAY);
    assert!(try_first_logon(&mut world));
    world.expect_message("150=C|11=rest");

    world.disconnect(ALPHA);
    world.send_message(&format!("D 11=done|{BUY}|38=1"));
    world.log_on(ALPHA, false);
    world.expect_message("150=0|11=done|38=1");
    world.expect_silence();
    assert_eq!(world.count_entries(), 3);
}

#[test]
fn gateway_without_state_knows_which_names_are_of_the_previous_day() {
    let mut world = start_with_orders();
    log_out(&mut world);
    world.set_wall_time(NEXT_DAY);
    world.log_on(ALPHA, false);
    world.expect_message("150=C|11=rest");
    world
        .send_message(&format!("D 11=today|{BUY}|38=1|59=3"))
        .expect_message("150=0");
    world.expect_message("150=4");
    world.run_for(Duration::from_secs(8));

    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    world
        .send_message(&format!("D 11=done|{BUY}|38=1"))
        .expect_message("150=0");
    world
        .send_message(&format!("D 11=today|{BUY}|38=1"))
        .expect_message("150=8|103=6");
}

#[test]
fn session_with_a_schedule_is_logged_out_at_its_end_and_starts_again_at_its_next_opening() {
    let mut world = World::start_with_session(|session| {
        session.schedule = Some(create_schedule("08:01", "08:00:30"))
    });
    world
        .send_message(&format!("D 11=a|{BUY}|38=1|59=3"))
        .expect_message("150=0");
    world.expect_message("150=4");
    world.run_for(Duration::from_secs(30));
    assert_eq!(
        world.traders[ALPHA].logout_text.as_deref(),
        Some("The session's hours have ended")
    );

    assert!(!world.try_log_on(ALPHA, 0, false));
    let text = world.traders[ALPHA].logout_text.as_deref();
    assert_eq!(text, Some("The session opens at 2027-01-15T08:01:00Z"));

    world.run_for(Duration::from_secs(30));
    assert!(try_first_logon(&mut world));
    world
        .send_message(&format!("D 11=a|{BUY}|38=1"))
        .expect_message("150=0|34=2");
}

#[test]
fn traders_are_told_of_the_close_and_of_halts() {
    let mut world = World::start();
    let change_market = |world: &mut World, operation: MarketOperation, expected: &str| {
        world.administer(Authority::Quorum, &operation.encode());
        world.run_for(Duration::from_secs(1));
        world.expect_notice(expected)
    };

    change_market(
        &mut world,
        MarketOperation::SetMarketHalt(true),
        "35=h|340=1",
    );
    world
        .send_message(&format!("D 11=a|{BUY}|38=1"))
        .expect_message("150=8|103=2");
    change_market(
        &mut world,
        MarketOperation::SetMarketHalt(false),
        "35=h|340=2",
    );
    let operation = MarketOperation::SetSchedule(create_schedule("08:01", "16:00"));
    change_market(&mut world, operation, "35=h|340=3").assert_text_contains("2027-01-15T08:01:00Z");
    world
        .send_message(&format!("D 11=b|{BUY}|38=1"))
        .expect_message("150=8|103=2");
    world.run_for(Duration::from_secs(60));
    world.expect_notice("35=h|340=2");
}

#[test]
fn halted_symbol_is_announced_at_once_and_at_each_logon() {
    let mut world = World::start();
    let symbol = "Z".parse().unwrap();
    // `Z` is on a later page of the listing.
    for name in (0..60).map(|index| format!("S{index}")).chain(["Z".into()]) {
        let listing = Operation::ListSymbol(name.parse().unwrap());
        world.administer(Authority::Quorum, &codec::encode(&listing));
    }
    world.administer(
        Authority::Quorum,
        &codec::encode(&Operation::HaltSymbol(symbol)),
    );
    world.expect_notice("35=f|55=Z|326=2");

    restart_gateway(&mut world);
    world.log_on(ALPHA, false);
    world.expect_notice("35=f|55=Z|326=2");
    world.administer(
        Authority::Quorum,
        &codec::encode(&Operation::ResumeSymbol(symbol)),
    );
    world.expect_notice("35=f|55=Z|326=3");
    world.log_on(ALPHA, false);
    assert_eq!(world.traders[ALPHA].notices.front(), None);
}
