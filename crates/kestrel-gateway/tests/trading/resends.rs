//! Resends and status requests whose ClOrdID has had an earlier use, and sequences that continue into a new day.

use std::time::Duration;

use kestrel_book::{MarketOperation, Schedule, Side};
use kestrel_gateway::message::FixTime;
use kestrel_protocol::state_machine::Authority;

use crate::cluster::Pace;
use crate::failover::restore_copy_after;
use crate::recovery::{BUY, CONFIRMATION_DURATION, lose_directory, restart_gateway};
use crate::world::{ALPHA, CLIENT, World, get_session_id};

pub const NEXT_DAY: &str = "2027-01-16T08:00:00Z";

/// Returns a world in which ALPHA has confirmed that order `X` of 100 is filled, and the OrderID.
pub fn start_with_filled_order() -> (World, String) {
    let mut world = World::start();
    world.enter_other_order(Side::Sell, 10_000, 10);
    world.send_message(&format!("D 11=X|{BUY}|38=100"));
    let order_id = world.expect_message("150=0").get_value(37).unwrap().into();
    world.expect_message("150=F|39=2");
    world.run_for(CONFIRMATION_DURATION);
    (world, order_id)
}

#[track_caller]
pub fn expect_unknown_outcome(world: &mut World, request: &str) {
    let answer = world.send_message(request).expect_message("35=j|380=0");
    answer.assert_text_contains("is unknown");
}

#[test]
fn finished_order_of_an_earlier_day_answers_only_by_its_order_id() {
    for loses_directory in [false, true] {
        let (mut world, order_id) = start_with_filled_order();
        let original_time = FixTime(world.traders[ALPHA].now);
        world.set_wall_time(NEXT_DAY);
        if loses_directory {
            lose_directory(&mut world);
            world.log_on(ALPHA, true);
        }

        world.send_message("H 11=X|54=1");
        world.expect_message("150=I|39=8|103=5");
        world.send_message("F 11=cancel|41=X|55=X|54=1");
        world.expect_message("35=9|39=8|102=1");
        expect_unknown_outcome(&mut world, &format!("D 97=Y|11=X|{BUY}|38=100"));
        let old_resend = format!("D 97=Y|122={original_time}|11=X|{BUY}|38=7");
        expect_unknown_outcome(&mut world, &old_resend);

        let resend = format!("D 97=Y|11=X|{BUY}|38=500");
        world.send_message(&resend).expect_message("150=0|38=500");
        world.expect_message("150=F|14=500");
        world.send_message(&resend).expect_message("150=I|14=500");
        world.send_message(&format!("H 11=X|37={order_id}|54=1"));
        world.expect_message("150=I|39=2|14=100");
        assert_eq!(world.count_entries(), 2);
    }
}

#[test]
fn order_of_an_earlier_day_does_not_answer_after_the_close_and_one_of_this_day_does() {
    let (mut world, _) = start_with_filled_order();
    let schedule = MarketOperation::SetSchedule(Schedule {
        open: "07:00".parse().unwrap(),
        close: "16:00".parse().unwrap(),
        ..Schedule::default()
    });
    world.administer(Authority::Quorum, &schedule.encode());
    world.set_wall_time(NEXT_DAY);
    world.send_message("D 11=day|55=Y|54=1|40=2|44=1|38=1");
    world.expect_message("150=0");
    world.set_wall_time("2027-01-16T17:00:00Z");
    world.expect_message("150=C");

    restart_gateway(&mut world);
    world.log_on(ALPHA, false);
    world.send_message("H 11=X|54=1").expect_message("39=8");
    world.send_message("H 11=day|54=1").expect_message("39=C");
}

#[test]
fn takeover_keeps_the_day_of_a_session_with_a_schedule() {
    let mut world = World::start_with_session(|session| {
        session.schedule = Some(Schedule {
            open: "12:00".parse().unwrap(),
            close: "11:00".parse().unwrap(),
            ..Schedule::default()
        });
    });
    world.send_message(&format!("D 11=X|{BUY}|38=1|59=3"));
    world.run_for(CONFIRMATION_DURATION);
    world.set_wall_time("2027-01-15T13:00:00Z");
    world.log_on(ALPHA, true);
    world.traders[ALPHA].inbox.clear();

    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    world.send_message("H 11=X|54=1").expect_message("39=8");
}

#[test]
fn used_number_is_too_low_once_the_sequence_has_continued_into_a_new_day() {
    for (reconnects, restores_copy) in [(true, false), (false, false), (false, true)] {
        let (mut world, _) = start_with_filled_order();
        world.set_wall_time(NEXT_DAY);
        if reconnects {
            world.log_on(ALPHA, false);
        }
        let trade = |world: &mut World| {
            world.send_message(&format!("D 11=A|{BUY}|38=1"));
            world.expect_message("150=0");
        };
        match restores_copy {
            true => restore_copy_after(&mut world, trade),
            false => trade(&mut world),
        }

        world.disconnect(ALPHA);
        world.traders[ALPHA].reset_sequences();
        assert!(!world.try_log_on(ALPHA, 0, false));
        let text = world.traders[ALPHA].logout_text.clone().unwrap();
        assert!(text.contains("MsgSeqNum too low"), "{text}");
    }
}

#[test]
fn trading_date_that_lags_midnight_does_not_begin_a_second_day() {
    let (mut world, _) = start_with_filled_order();
    world.get_cluster().pace.execution_percent = 0;
    world.set_wall_time(NEXT_DAY);
    world.log_on(ALPHA, false);
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.run_for(CONFIRMATION_DURATION);

    world.traders[ALPHA].reset_sequences();
    assert!(!world.try_log_on(ALPHA, 0, false));
}

#[test]
fn request_that_was_rejected_for_its_age_does_not_execute_as_a_resend() {
    let reject_requests = |world: &mut World| {
        world.get_cluster().pace.execution_percent = 0;
        world.send_message(&format!("D 11=late|{BUY}|38=1"));
        world.send_message(&format!("G 11=b|41=a|{BUY}|38=2"));
        world.run_for(Duration::from_millis(200));
        world.get_cluster().pace = Pace::IMMEDIATE;
        world.expect_message("150=8|103=8");
    };
    for restores_copy in [false, true] {
        let mut world =
            World::start_with_session(|session| session.order_age_max_ms = 100.try_into().ok());
        world.send_message(&format!("D 11=a|{BUY}|38=1"));
        world.expect_message("150=0");
        match restores_copy {
            true => restore_copy_after(&mut world, reject_requests),
            false => reject_requests(&mut world),
        }
        world.log_on(ALPHA, true);
        world.traders[ALPHA].inbox.clear();

        expect_unknown_outcome(&mut world, &format!("D 97=Y|11=late|{BUY}|38=1"));
        expect_unknown_outcome(&mut world, &format!("G 97=Y|11=b|41=a|{BUY}|38=2"));
        assert_eq!(world.count_entries(), 1);
    }
}

#[test]
fn request_that_was_refused_at_a_limit_or_in_a_suspension_does_not_execute_as_a_resend() {
    let mut world = World::start();
    let names = ["limit", "pending", "suspended"];
    let original_time = FixTime(world.get_cluster().now.wall);
    let session = get_session_id(ALPHA);
    world.get_cluster().refusal_counts.insert(session, 1);
    for name in names {
        world.send_message(&format!("D 11={name}|{BUY}|38=1"));
        world.expect_message("35=j|380=4");
        world.get_cluster().suspended_clients.insert(CLIENT);
    }
    world.get_cluster().reinstate_clients();
    world.run_for(Duration::from_secs(11));

    for name in names {
        for flags in ["97=Y".to_owned(), format!("43=Y|122={original_time}")] {
            expect_unknown_outcome(&mut world, &format!("D {flags}|11={name}|{BUY}|38=1"));
        }
    }
    assert_eq!(world.count_entries(), 0);
}

#[test]
fn order_that_may_have_executed_is_never_reported_as_rejected() {
    let (mut world, _) = start_with_filled_order();
    world.get_cluster().pace = Pace {
        result_percent: 0,
        event_percent: 0,
        ..Pace::IMMEDIATE
    };
    world.send_message(&format!("D 11=Y|{BUY}|38=1")).settle();
    let event_count = world.get_cluster().get_events().len();
    world.get_cluster().first_event_index = event_count;
    restart_gateway(&mut world);
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.log_on(ALPHA, false);
    world.expect_message("35=B");
    world.expect_message("35=j|379=Y");

    expect_unknown_outcome(&mut world, &format!("D 97=Y|11=Y|{BUY}|38=1"));
    expect_unknown_outcome(&mut world, "H 11=Y|54=1");
    world.send_message(&format!("D 97=Y|11=X|{BUY}|38=100"));
    world.expect_message("150=I|39=2");
    assert_eq!(world.count_entries(), 2);
}
