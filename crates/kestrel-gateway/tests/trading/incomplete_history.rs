//! A ClOrdID counts as new, and an order as unknown, only if the state provably has all uses of the day.

use std::time::Duration;

use kestrel_book::{MarketOperation, Side};
use kestrel_client::SessionId;
use kestrel_gateway::HistoryLimits;
use kestrel_protocol::state_machine::Authority;

use crate::day::create_schedule;
use crate::failover::{NEW_CLIENT, restore_copy_after};
use crate::recovery::{BUY, CONFIRMATION_DURATION, lose_directory, restart_gateway};
use crate::resends::{NEXT_DAY, expect_unknown_outcome, start_with_filled_order};
use crate::world::{ALPHA, BETA, CLIENT, World, get_session_id};

pub const SHORT_HISTORY: HistoryLimits = HistoryLimits {
    retired_names_max: 10,
    replayed_event_count: 50,
};

fn start_with_short_history() -> World {
    let mut world = World::new(0);
    world.hosts[0].config.history_limits = SHORT_HISTORY;
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.log_on(BETA, false);
    world.enter_other_order(Side::Sell, 10_000, 10);
    world
}

/// Exceeds both limits of [`SHORT_HISTORY`] with 100 orders that end at once.
fn send_immediate_orders(world: &mut World, trader_index: usize, prefix: &str) {
    for index in 0..100 {
        let order = format!("D 11={prefix}{index}|55=Y|54=1|40=2|44=1|38=1|59=3");
        world.traders[trader_index].send_message(&order);
    }
    world.settle();
    world.traders[trader_index].inbox.clear();
}

/// Returns the OrderID.
fn fill_order(world: &mut World, name: &str, quantity: u64) -> String {
    world.send_message(&format!("D 11={name}|{BUY}|38={quantity}"));
    world.expect_message("150=0");
    world.expect_message("39=2").get_value(37).unwrap().into()
}

pub fn discard_events(world: &World) {
    let event_count = world.get_cluster().get_events().len();
    world.get_cluster().first_event_index = event_count;
}

#[test]
fn retransmission_whose_name_the_recovery_has_forgotten_is_not_entered() {
    for restart_count in 0..2 {
        let mut world = start_with_short_history();
        restore_copy_after(&mut world, |world| send_immediate_orders(world, ALPHA, "a"));
        for _ in 0..restart_count {
            world.run_for(CONFIRMATION_DURATION);
            restart_gateway(&mut world);
        }
        world.log_on(ALPHA, false);
        assert_eq!(world.count_entries(), 100);
    }
}

#[test]
fn retransmission_is_entered_if_only_names_from_before_the_crash_are_forgotten() {
    let mut world = start_with_short_history();
    send_immediate_orders(&mut world, ALPHA, "a");
    world.run_for(CONFIRMATION_DURATION);
    restart_gateway(&mut world);
    world.send_message(&format!("D 11=queued|{BUY}|38=1"));
    world.log_on(ALPHA, false);
    world.expect_message("150=0|11=queued");
}

#[test]
fn retransmission_with_a_renewed_time_is_not_entered_after_missed_events_or_a_lost_refusal() {
    for is_refused in [false, true] {
        let (mut world, _) = start_with_filled_order();
        world.traders[ALPHA].renews_original_time = true;
        restore_copy_after(&mut world, |world| {
            let session = get_session_id(ALPHA);
            world
                .get_cluster()
                .refusal_counts
                .insert(session, is_refused.into());
            world.send_message(&format!("D 11=Y|{BUY}|38=1")).settle();
            if !is_refused {
                discard_events(world);
            }
        });
        world.log_on(ALPHA, false);
        let answer = world.traders[ALPHA].inbox.back().unwrap();
        answer.assert_fields("35=j|379=Y|380=0");
        assert_eq!(world.count_entries(), 2 - usize::from(is_refused));
    }
}

#[test]
fn order_that_the_state_may_have_forgotten_is_not_unknown_until_the_next_day() {
    let causes: [fn(&mut World); 3] = [
        |world| send_immediate_orders(world, ALPHA, "a"),
        |world| {
            for prefix in ["a", "b"] {
                send_immediate_orders(world, BETA, prefix);
            }
            world.run_for(CONFIRMATION_DURATION);
            lose_directory(world);
        },
        |world| {
            discard_events(world);
            lose_directory(world);
        },
    ];
    for forget_order in causes {
        let mut world = start_with_short_history();
        let order_id = fill_order(&mut world, "X", 1);
        world.run_for(CONFIRMATION_DURATION);
        forget_order(&mut world);
        world.log_on(ALPHA, true);
        world.traders[ALPHA].inbox.clear();

        expect_unknown_outcome(&mut world, "H 11=X|54=1");
        expect_unknown_outcome(&mut world, "F 11=cancel|41=X|55=X|54=1");
        expect_unknown_outcome(&mut world, &format!("G 11=replace|41=X|{BUY}|38=2"));
        world.set_wall_time(NEXT_DAY);
        world.send_message("H 11=X|54=1").expect_message("39=8");
        expect_unknown_outcome(&mut world, &format!("H 11=X|37={order_id}|54=1"));
    }
}

#[test]
fn takeover_that_replays_the_whole_day_knows_that_an_order_is_unknown() {
    let (mut world, _) = start_with_filled_order();
    for _ in 0..2 {
        lose_directory(&mut world);
        world.log_on(ALPHA, true);
        world.send_message("H 11=other|54=1");
        world.expect_message("39=8|103=5");
    }
}

#[test]
fn resend_of_an_order_under_another_session_id_is_not_entered_after_a_takeover() {
    let (mut world, _) = start_with_filled_order();
    world.set_wall_time(NEXT_DAY);
    let set_session_id = |world: &mut World, id| {
        world.hosts[0].config.sessions[ALPHA].id = id;
        restart_gateway(world);
        world.log_on(ALPHA, true);
        world.run_for(CONFIRMATION_DURATION);
        world.traders[ALPHA].inbox.clear();
    };
    set_session_id(&mut world, SessionId(77));
    fill_order(&mut world, "X", 200);
    set_session_id(&mut world, get_session_id(ALPHA));

    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    expect_unknown_outcome(&mut world, &format!("D 97=Y|11=X|{BUY}|38=200"));
}

#[test]
fn open_order_answers_to_its_order_id_under_a_superseded_name_of_an_earlier_day() {
    let mut world = World::start();
    world.send_message(&format!("D 11=X|{BUY}|38=100|59=1"));
    let order_id = world
        .expect_message("150=0")
        .get_value(37)
        .unwrap()
        .to_owned();
    world.send_message(&format!("G 11=Y|41=X|{BUY}|38=60"));
    world.expect_message("150=5");
    world.set_wall_time(NEXT_DAY);

    let status_request = format!("H 11=X|37={order_id}|54=1");
    world
        .send_message(&status_request)
        .expect_message("39=0|11=Y|151=60");
    expect_unknown_outcome(&mut world, "H 11=X|54=1");
    world.send_message(&format!("F 11=cancel|41=X|37={order_id}|55=X|54=1"));
    world.expect_message("35=9|39=0|41=Y|102=1");

    world
        .send_message(&format!("D 11=X|{BUY}|38=1"))
        .expect_message("150=0");
    world
        .send_message(&status_request)
        .expect_message("39=0|11=Y|151=60");
}

#[test]
fn first_order_of_a_day_keeps_its_name_if_the_gateways_clock_is_ahead() {
    let (mut world, _) = start_with_filled_order();
    world.set_wall_time(NEXT_DAY);
    world.get_cluster().clock_lag_us = 1_000_000;
    world.log_on(ALPHA, true);
    fill_order(&mut world, "first", 1);
    world.run_for(CONFIRMATION_DURATION);
    for _ in 0..2 {
        world.send_message("H 11=first|54=1").expect_message("39=2");
        world
            .send_message(&format!("D 11=first|{BUY}|38=1"))
            .expect_message("103=6");
        lose_directory(&mut world);
        world.log_on(ALPHA, true);
    }
}

#[test]
fn later_opening_of_the_same_trading_date_frees_no_name() {
    // The venue stays open, or closes until the new opening.
    for (change_time, request_time) in [("10:30", "10:31"), ("09:00", "10:31")] {
        let (mut world, _) = start_with_filled_order();
        world.set_wall_time(&format!("2027-01-15T{change_time}:00Z"));
        let operation = MarketOperation::SetSchedule(create_schedule("10:00", "16:00"));
        world.administer(Authority::Quorum, &operation.encode());
        world.run_for(Duration::from_secs(2));
        world.set_wall_time(&format!("2027-01-15T{request_time}:00Z"));
        for _ in 0..2 {
            world.send_message("H 11=X|54=1").expect_message("39=2");
            world
                .send_message(&format!("D 11=X|{BUY}|38=1"))
                .expect_message("103=6");
            lose_directory(&mut world);
            world.log_on(ALPHA, true);
        }
        world.set_wall_time("2027-01-16T10:00:00Z");
        fill_order(&mut world, "X", 1);
    }
}

/// Returns a world whose gateway was down from before the opening, through a fill of `X`, until after a later opening.
fn start_after_unseen_opening(change_time: &str) -> World {
    let mut world = World::start();
    world.send_message(&format!("D 11=X|{BUY}|38=1|59=1"));
    world.expect_message("150=0");
    world.stop_gateway(0);
    world.set_wall_time(NEXT_DAY);
    world.enter_other_order(Side::Sell, 1, 10);
    world.set_wall_time(&format!("2027-01-16T{change_time}:00Z"));
    let operation = MarketOperation::SetSchedule(create_schedule("10:00", "16:00"));
    world.administer(Authority::Quorum, &operation.encode());
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.expect_message("150=F|11=X");
    world
}

#[test]
fn later_opening_frees_no_name_although_no_gateway_has_seen_the_first() {
    // The venue stays open, or closes until the new opening.
    for change_time in ["10:30", "09:00"] {
        let mut world = start_after_unseen_opening(change_time);
        world.set_wall_time("2027-01-16T10:31:00Z");
        world.send_message("H 11=X|54=1").expect_message("39=2");
        world
            .send_message(&format!("D 11=X|{BUY}|38=1"))
            .expect_message("103=6");
        world.set_wall_time("2027-01-17T10:00:00Z");
        world.enter_other_order(Side::Sell, 1, 10);
        fill_order(&mut world, "X", 1);
    }
}

#[test]
fn moved_state_does_not_begin_a_day_that_another_gateway_has_begun() {
    for standby_client in [NEW_CLIENT, CLIENT] {
        let (mut world, _) = start_with_filled_order();
        // The directory has more decisions than the standby's note.
        (0..10).for_each(|_| world.log_on(ALPHA, true));
        world.kill_gateway(0);
        if standby_client == NEW_CLIENT {
            world.get_cluster().revoke_client(CLIENT);
        }
        world.set_wall_time(NEXT_DAY);
        world.hosts[1].config.client = standby_client;
        world.start_gateway(1).unwrap();
        assert!(world.try_log_on(ALPHA, 1, true));
        world.traders[ALPHA].inbox.clear();
        fill_order(&mut world, "today", 1);
        world.kill_gateway(1);

        world.get_cluster().revoke_client(CLIENT);
        world.hosts[0].config.client = NEW_CLIENT;
        world.start_gateway(0).unwrap();
        world.log_on(ALPHA, true);
        world.traders[ALPHA].inbox.clear();
        world.send_message("H 11=today|54=1").expect_message("39=2");
    }
}

#[test]
fn order_of_a_new_day_does_not_execute_before_the_note_of_that_day() {
    let (mut world, _) = start_with_filled_order();
    world.set_wall_time(NEXT_DAY);
    world.get_cluster().delayed_session = Some(SessionId(3_999_999_000));
    world
        .send_message(&format!("D 11=today|{BUY}|38=1"))
        .settle();
    world.get_cluster().drop_submissions();
    world.get_cluster().delayed_session = None;
    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    world.traders[ALPHA].inbox.clear();

    let status = world
        .send_message("H 11=today|54=1")
        .expect_message("11=today");
    let is_entered = world.count_entries() == 2;
    assert_eq!(
        status.get_value(39),
        Some(if is_entered { "2" } else { "8" })
    );
}

#[test]
fn moved_state_does_not_call_a_request_unexecuted_that_its_rebuild_has_omitted() {
    let mut world = World::start();
    world.enter_other_order(Side::Sell, 10_000, 10);
    world.get_cluster().delayed_session = Some(get_session_id(ALPHA));
    world.send_message(&format!("D 11=X|{BUY}|38=1")).settle();
    world.kill_gateway(0);
    world.get_cluster().drop_submissions();
    world.get_cluster().delayed_session = None;
    world.get_cluster().revoke_client(CLIENT);
    for host in &mut world.hosts {
        host.config.client = NEW_CLIENT;
        host.config.history_limits = SHORT_HISTORY;
    }

    world.start_gateway(1).unwrap();
    assert!(world.try_log_on(ALPHA, 1, true));
    world.traders[ALPHA].inbox.clear();
    fill_order(&mut world, "X", 1);
    for index in 0..4 * SHORT_HISTORY.replayed_event_count {
        fill_order(&mut world, &format!("later-{index}"), 1);
    }
    world.run_for(CONFIRMATION_DURATION);
    world.kill_gateway(1);

    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, true);
    world.expect_message("35=j|379=X|380=0");
}

/// Returns a world in which order X has filled, the key has been replaced, and the new key's directory has been lost.
fn lose_directory_after_key_change(is_revoked: bool) -> World {
    let mut world = World::start();
    world.enter_other_order(Side::Sell, 100, 10);
    fill_order(&mut world, "X", 1);
    world.run_for(CONFIRMATION_DURATION);
    world.stop_gateway(0);
    world.hosts[0].config.client = NEW_CLIENT;
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    fill_order(&mut world, "Y", 1);
    world.run_for(CONFIRMATION_DURATION);
    if is_revoked {
        world.get_cluster().revoke_client(CLIENT);
    }
    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    world.expect_silence();
    world
}

#[test]
fn takeover_by_a_successor_keeps_the_cl_ord_ids_of_the_replaced_key_for_that_day() {
    let mut world = lose_directory_after_key_change(true);
    for _ in 0..2 {
        for name in ["X", "Y"] {
            world.send_message(&format!("D 11={name}|{BUY}|38=1"));
            world.expect_message("150=8|103=6|39=2");
        }
        world.run_for(CONFIRMATION_DURATION);
        lose_directory(&mut world);
        world.log_on(ALPHA, true);
        world.expect_silence();
    }

    world.set_wall_time(NEXT_DAY);
    world.log_on(ALPHA, true);
    world.enter_other_order(Side::Sell, 1, 10);
    fill_order(&mut world, "X", 1);
}

#[test]
#[should_panic(expected = "known issue: the ClOrdID executes again")]
fn known_issue_takeover_before_the_revocation_forgets_the_cl_ord_ids_of_the_replaced_key() {
    let mut world = lose_directory_after_key_change(false);
    world.send_message(&format!("D 11=X|{BUY}|38=1"));
    let report = world.expect_message("11=X");
    assert!(
        report.get_value(150) != Some("0"),
        "known issue: the ClOrdID executes again"
    );
}
