//! No pending request executes after its connection, its day or its answer, or passes its fields to another.

use std::time::Duration;

use kestrel_book::{
    ClientTag, ExtendedOperation, MarketOperation, Operation, Side, TaggedOperation,
};
use kestrel_protocol::state_machine::Authority;

use crate::cluster::Pace;
use crate::day::create_schedule;
use crate::failover::NEW_CLIENT;
use crate::recovery::{
    BUY, CONFIRMATION_DURATION, lose_directory, restart_gateway, start_with_orders,
};
use crate::resends::NEXT_DAY;
use crate::trader::Received;
use crate::world::{ALPHA, CLIENT, World, get_session_id};

/// A mass cancel needs three pages for them.
const ORDER_COUNT: usize = 2500;

fn enter_orders(world: &mut World) {
    for index in 0..ORDER_COUNT {
        world.send_message(&format!("D 11={index}|{BUY}|38=1"));
    }
    world.settle();
}

/// Returns in the step in which the first page of the mass cancel `all` executes.
fn begin_mass_cancel(world: &mut World) {
    enter_orders(world);
    world.send_message("q 11=all|530=7");
    while world.get_cluster().get_order_count() == ORDER_COUNT {
        world.run_for(Duration::from_millis(20));
    }
}

/// Empties ALPHA's inbox, and returns its one answer to the mass cancel `all`.
#[track_caller]
fn take_mass_cancel_answer(world: &mut World) -> Received {
    world.settle();
    let mut messages = std::mem::take(&mut world.traders[ALPHA].inbox);
    messages.retain(|message| message.get_value(11).or(message.get_value(379)) == Some("all"));
    assert_eq!(messages.len(), 1, "{messages:?}");
    messages.remove(0).unwrap()
}

fn refuse_next_request(world: &World) {
    let refusal_counts = &mut world.get_cluster().refusal_counts;
    refusal_counts.insert(get_session_id(ALPHA), 1);
}

/// Leaves `request` pending in the directory of a killed gateway. It has not reached the cluster.
fn kill_with_pending_request(world: &mut World, request: &str) {
    world.get_cluster().pace.execution_percent = 0;
    world.send_message(request).expect_silence();
    world.kill_gateway(0);
    world.get_cluster().drop_submissions();
    world.get_cluster().pace = Pace::IMMEDIATE;
}

#[test]
fn takeover_finishes_a_mass_cancel_although_an_earlier_request_was_refused() {
    let mut world = World::start();
    refuse_next_request(&world);
    world.send_message(&format!("D 11=refused|{BUY}|38=1"));
    world.expect_message("380=4");
    begin_mass_cancel(&mut world);
    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    take_mass_cancel_answer(&mut world).assert_fields(&format!("35=r|533={ORDER_COUNT}"));
}

#[test]
fn mass_cancel_whose_later_page_is_refused_says_so_and_stays_ended() {
    let mut world = World::start();
    begin_mass_cancel(&mut world);
    refuse_next_request(&world);
    take_mass_cancel_answer(&mut world).assert_fields("35=j|380=0");
    world.run_for(CONFIRMATION_DURATION);
    let order_count = world.get_cluster().get_order_count();

    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    world.expect_silence();
    assert_eq!(world.get_cluster().get_order_count(), order_count);
}

#[test]
fn answered_mass_cancel_cancels_no_later_order_at_the_next_takeover() {
    let mut world = start_with_orders();
    world.hosts[0].config.client = NEW_CLIENT;
    restart_gateway(&mut world);
    world.log_on(ALPHA, false);
    begin_mass_cancel(&mut world);
    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    take_mass_cancel_answer(&mut world);
    world.send_message(&format!("D 11=later|{BUY}|38=1"));
    world.expect_message("150=0");
    world.run_for(CONFIRMATION_DURATION);
    let order_count = world.get_cluster().get_order_count();

    lose_directory(&mut world);
    world.log_on(ALPHA, true);
    assert_eq!(world.get_cluster().get_order_count(), order_count);
    world.expect_silence();
}

#[test]
fn restart_with_cancel_on_disconnect_enters_no_pending_order_or_replace() {
    for (request, expected) in [("D 11=X", "150=8|11=X"), ("G 11=X|41=low", "35=9|11=X")] {
        let mut world = World::start_with_session(|session| session.cancel_on_disconnect = true);
        world.send_message("D 11=low|55=X|54=1|40=2|44=9|38=1");
        world.expect_message("150=0");
        kill_with_pending_request(&mut world, &format!("{request}|{BUY}|38=1"));
        world.enter_other_order(Side::Sell, 1, 10);
        world.start_gateway(0).unwrap();
        world.log_on(ALPHA, false);
        world.expect_message(expected);
        assert_eq!(world.get_cluster().get_order_count(), 1);
    }
}

#[test]
fn order_of_a_connection_that_ends_in_an_outage_does_not_trade_when_the_cluster_returns() {
    let mut world = World::start_with_session(|session| session.cancel_on_disconnect = true);
    world.enter_other_order(Side::Sell, 10, 10);
    world.get_cluster().pace.execution_percent = 0;
    world
        .send_message(&format!("D 11=X|{BUY}|38=1"))
        .expect_silence();
    world.log_on(ALPHA, false);
    world.send_message(&format!("D 11=next|{BUY}|38=1"));
    world.run_for(Duration::from_secs(5));
    world.get_cluster().pace = Pace::IMMEDIATE;
    for expected in ["150=8|11=X|103=0", "35=r|533=0", "150=0|11=next"] {
        world.expect_message(expected);
    }
}

#[test]
fn order_that_is_pending_at_the_close_trades_on_the_next_day_only_if_it_lasts_that_long() {
    for (terms, expected) in [
        ("40=2|44=10", "150=8|103=4"),
        ("40=2|44=10|59=3", "150=8|103=4"),
        ("40=2|44=10|59=4", "150=8|103=4"),
        ("40=1", "150=8|103=4"),
        ("40=2|44=10|59=1", "150=0"),
    ] {
        for waits_in_engine in [false, true] {
            let mut world = World::start();
            let operation = MarketOperation::SetSchedule(create_schedule("07:00", "16:00"));
            world.administer(Authority::Quorum, &operation.encode());
            world.run_for(Duration::from_secs(2));
            let order = format!("D 11=X|55=X|54=1|38=1|{terms}");
            if waits_in_engine {
                world.kill_gateway(0);
                world.send_message(&order);
            } else {
                kill_with_pending_request(&mut world, &order);
            }
            world.set_wall_time(NEXT_DAY);
            world.start_gateway(0).unwrap();
            world.log_on(ALPHA, false);
            world.expect_message(expected);
        }
    }
}

#[test]
fn day_order_that_is_read_after_the_close_is_rejected() {
    for (sending_time, expected) in [
        ("2027-01-15T23:59:56Z", "150=8|103=4"),
        ("2027-01-16T00:00:00Z", "150=0"),
    ] {
        let mut world = World::start();
        world.set_wall_time(sending_time);
        world.send_message("D 11=X|55=X|54=1|38=1|40=2|44=10");
        let input = std::mem::take(&mut world.traders[ALPHA].output);
        world.run_for(Duration::from_secs(4));
        world.traders[ALPHA].output = input;
        world.expect_message(expected);
    }
}

#[test]
fn resend_of_a_day_order_with_the_transact_time_of_an_earlier_day_is_rejected() {
    let mut world = World::start();
    world.set_wall_time(NEXT_DAY);
    world.send_message(&format!("D 97=Y|11=X|{BUY}|38=1|60=20270115-15:00:00"));
    world.expect_message("150=8|103=4");
}

#[test]
fn cancel_behind_an_order_that_never_reached_the_book_is_rejected_with_its_name() {
    let mut world = World::start();
    refuse_next_request(&world);
    world.send_message(&format!("D 11=X|{BUY}|38=1"));
    world.send_message("F 11=cancel|41=X|55=X|54=1");
    world.expect_message("379=X|380=4");
    world.expect_message("35=9|11=cancel|41=X|37=NONE|39=8|102=1");
}

#[test]
fn replace_without_an_account_keeps_that_of_the_last_accepted_request() {
    for (quantity, original_name, account) in [
        (1_u64 << 63, "B", "FIRST"),
        (5, "B", "SECOND"),
        (5, "A", "SECOND"),
    ] {
        let mut world = World::start();
        world.send_message(&format!("D 11=A|1=FIRST|{BUY}|38=10"));
        world.send_message(&format!("G 11=B|41=A|1=SECOND|{BUY}|38={quantity}"));
        world.send_message(&format!("G 50=DESK|11=C|41={original_name}|{BUY}|38=7"));
        world.expect_message("11=A");
        world.expect_message("11=B");
        world.expect_message(&format!("150=5|11=C|1={account}|57=DESK"));
    }
}

/// Release 0.2.0 accepted such labels, and did not encrypt them.
#[test]
fn pending_request_whose_labels_are_too_long_to_encrypt_is_not_sent() {
    let mut world = World::start();
    enter_orders(&mut world);
    let labels = format!("11=all\x0150={}\x01", "S".repeat(150));
    let first_page = ExtendedOperation::Tagged(TaggedOperation {
        term: 1,
        operation: Operation::MassCancel {
            symbol: None,
            side: None,
            start: None,
        },
        replaces_as_post_only: false,
        tag: ClientTag::new(labels.as_bytes()).unwrap(),
    });
    let owner = (CLIENT, get_session_id(ALPHA));
    world
        .get_cluster()
        .execute_operation(owner, Authority::Client, &first_page.encode());
    take_mass_cancel_answer(&mut world).assert_fields("35=j");
}
