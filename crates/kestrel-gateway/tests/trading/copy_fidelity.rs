//! A drop copy equals the trader's report whatever the session has seen before, and none is discarded.

use std::time::Duration;

use kestrel_book::{ClientOrderId, Operation, Quantity, Replacement, Side};
use kestrel_client::{ClientId, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::state_machine::Authority;

use crate::drop_copy::{COPY_HOST, enter_untagged_order, start_drop_copy};
use crate::recovery::{BUY, CONFIRMATION_DURATION};
use crate::trader::Received;
use crate::world::{ALPHA, BETA, CLIENT, World, get_session_id};

/// The header, the trailer, ExecID, and the fields that only a copy has.
const OWN_TAGS: [&str; 9] = ["9", "10", "17", "34", "52", "56", "97", "198", "797"];

/// Compares and removes the reports of ALPHA and their copies.
#[track_caller]
fn assert_copies_equal_reports(world: &mut World, expected_count: usize) {
    let list_shared_fields = |message: Received| {
        let is_shared = |field: &&str| !OWN_TAGS.contains(&field.split('=').next().unwrap());
        Vec::from_iter(message.0.split('|').filter(is_shared)).join("|")
    };
    world.settle();
    let reports = Vec::from_iter(world.traders[ALPHA].inbox.drain(..).map(list_shared_fields));
    let copies = world.traders[BETA].inbox.drain(..);
    let copies = copies.filter(|copy| copy.0.contains("|198=0-1-"));
    assert_eq!(Vec::from_iter(copies.map(list_shared_fields)), reports);
    assert_eq!(reports.len(), expected_count);
}

/// Enters four orders. The first has traded at a price other than its limit.
fn enter_early_orders(world: &mut World) {
    world.enter_other_order(Side::Sell, 40, 9);
    world.send_message(&format!("D 11=a|1=ACCT|{BUY}|38=100|59=0"));
    world.send_message("D 11=b|1=ACCT|55=Y|54=5|40=2|44=3|38=7|59=6|432=20270120|18=6");
    world.send_message("D 11=c|55=Y|54=1|40=2|44=1|38=7|59=0");
    world.send_message("D 11=d|1=OTHER|55=Z|54=1|40=2|44=1|38=7|59=1");
    world.run_for(CONFIRMATION_DURATION);
    for trader in &mut world.traders {
        trader.inbox.clear();
    }
}

fn change_early_orders(world: &mut World) {
    world.enter_other_order(Side::Sell, 10, 10);
    world.send_message("G 11=b2|41=b|55=Y|54=5|40=2|44=4|38=9");
    world.send_message("F 11=c2|41=c|55=Y|54=1").settle();
    let cancel = codec::encode(&Operation::CancelClientOrders);
    world.administer(Authority::Firm(Default::default()), &cancel);
    world.settle();
    // A result can overtake the events of other orders.
    for trader in &mut world.traders {
        let messages = trader.inbox.make_contiguous();
        messages.sort_by(|left, right| left.get_value(11).cmp(&right.get_value(11)));
    }
    assert_copies_equal_reports(world, 6);
}

#[test]
fn copies_of_orders_that_predate_the_drop_copy_equal_the_reports() {
    let mut world = World::start();
    enter_early_orders(&mut world);
    start_drop_copy(&mut world);
    change_early_orders(&mut world);
}

#[test]
fn copies_equal_the_reports_after_a_takeover_without_the_orders_events() {
    let mut world = World::start();
    start_drop_copy(&mut world);
    enter_early_orders(&mut world);
    world.kill_gateway(COPY_HOST);
    world.hosts[COPY_HOST].disk.wipe();
    let event_count = world.get_cluster().get_events().len();
    world.get_cluster().first_event_index = event_count;
    world.start_gateway(COPY_HOST).unwrap();
    assert!(world.try_log_on(BETA, COPY_HOST, true));
    change_early_orders(&mut world);
}

#[test]
fn copies_follow_post_only_changes_and_a_cancel_outside_the_gateway() {
    let mut world = World::start();
    start_drop_copy(&mut world);
    world.send_message(&format!("D 11=a|{BUY}|38=5|18=6"));
    world.send_message(&format!("G 11=b|41=a|{BUY}|38=6"));
    world.send_message(&format!("G 11=c|41=b|{BUY}|38=4|18=6"));
    world.settle();

    let address = world.traders[BETA].inbox[0].get_value(198).unwrap();
    let id = address.rsplit('-').next().unwrap().parse().unwrap();
    let cancel = codec::encode(&Operation::Cancel {
        client_order_id: ClientOrderId(0),
        original_client_order_id: ClientOrderId(id),
    });
    let owner = (CLIENT, get_session_id(ALPHA));
    (world.get_cluster()).execute_operation(owner, Authority::Client, &cancel);
    assert_copies_equal_reports(&mut world, 4);
}

/// Returns a world whose drop copy session BETA is offline for 60 copies, with `unsent_reports_max` 4.
fn create_backlog() -> World {
    let mut world = World::start();
    let sessions = &mut world.hosts[COPY_HOST].config.sessions;
    sessions[BETA].unsent_reports_max = 4.try_into().unwrap();
    sessions[ALPHA].drop_copy = true;
    start_drop_copy(&mut world);
    assert!(world.try_log_on(ALPHA, COPY_HOST, true));
    world.disconnect(BETA);
    for id in 0..15 {
        enter_untagged_order(&mut world, id, 1);
        world.enter_other_order(Side::Buy, 1, 10);
    }
    world.run_for(CONFIRMATION_DURATION);
    assert_eq!(world.traders[ALPHA].inbox.len(), 60);
    world
}

fn list_execution_ids(world: &World, trader_index: usize) -> Vec<Option<&str>> {
    let copies = world.traders[trader_index].inbox.iter();
    copies.map(|copy| copy.get_value(17)).collect()
}

#[test]
fn copies_beyond_the_unsent_limit_arrive_once_also_after_a_restart_or_takeover() {
    for (is_restarted, is_state_lost) in [(false, false), (true, false), (true, true)] {
        let mut world = create_backlog();
        let expected_ids = format!("{:?}", list_execution_ids(&world, ALPHA));
        if is_restarted {
            world.kill_gateway(COPY_HOST);
            if is_state_lost {
                world.hosts[COPY_HOST].disk.wipe();
            }
            world.start_gateway(COPY_HOST).unwrap();
        }
        assert!(world.try_log_on(BETA, COPY_HOST, is_state_lost));
        world.run_for(CONFIRMATION_DURATION);

        for trader_index in [ALPHA, BETA] {
            let ids = list_execution_ids(&world, trader_index);
            assert_eq!(format!("{ids:?}"), expected_ids);
        }
        for copy in world.traders[BETA].inbox.iter().filter(|_| is_state_lost) {
            copy.assert_fields("97=Y");
        }
    }
}

#[test]
fn unread_copies_are_bounded_and_expired_events_are_announced() {
    let mut world = create_backlog();
    let event_count = world.get_cluster().get_events().len();
    // A marker follows, so the session without a backlog misses no event.
    world.run_for(Duration::from_secs(30));
    world.get_cluster().first_event_index = event_count;
    assert!(world.try_log_on(BETA, COPY_HOST, false));
    world.run_for(CONFIRMATION_DURATION);
    enter_untagged_order(&mut world, 99, 1);
    for expected in ["150=0", "150=F", "150=0", "150=F", "35=B", "11=99"] {
        world.expect_message_of(BETA, expected);
    }
    assert_eq!(world.traders[ALPHA].inbox.len(), 61);
}

#[test]
fn unseen_order_without_a_tag_is_copied_with_its_terms_and_its_average_price() {
    let mut world = World::start();
    world.enter_other_order(Side::Buy, 2, 12);
    let order_id = world.get_cluster().get_history_length();
    enter_untagged_order(&mut world, 1, 5);
    start_drop_copy(&mut world);

    let replace = codec::encode(&Operation::Replace(Replacement {
        client_order_id: ClientOrderId(2),
        original_client_order_id: ClientOrderId(1),
        price: "11".parse().unwrap(),
        quantity: Quantity(9),
        includes_fills: true,
    }));
    let owner = (ClientId(2), SessionId(7));
    (world.get_cluster()).execute_operation(owner, Authority::Client, &replace);
    world.expect_message_of(
        BETA,
        &format!("150=5|11=2|41=1|37={order_id}|38=9|14=2|151=7|59=1|6=12.0000"),
    );
}
