//! A drop copy session on the second host, whose key is a read-only one of the same firm.

use std::time::Duration;

use kestrel_book::{
    ClientOrderId, MarketOperation, NewOrder, Operation, Quantity, Replacement, Side,
};
use kestrel_client::{ClientId, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ReplicaId, RulesVersion};
use kestrel_protocol::state_machine::Authority;

use crate::failover::TAKEOVER_DURATION;
use crate::incomplete_history::discard_events;
use crate::recovery::{BUY, CONFIRMATION_DURATION};
use crate::revocation::set_drop_copy;
use crate::trader::Received;
use crate::world::{ALPHA, BETA, World};

pub const COPY_CLIENT: ClientId = ClientId(1);
pub const COPY_HOST: usize = 1;

/// Moves BETA to a drop copy session.
pub fn start_drop_copy(world: &mut World) {
    start_drop_copy_gateway(world);
    assert!(world.try_log_on(BETA, COPY_HOST, true));
}

fn start_drop_copy_gateway(world: &mut World) {
    let operation = MarketOperation::SetDropCopy(true).encode();
    world.get_cluster().execute_operation(
        (COPY_CLIENT, SessionId(0)),
        Authority::Firm(ReplicaId(0)),
        &operation,
    );
    let config = &mut world.hosts[COPY_HOST].config;
    config.client = COPY_CLIENT;
    config.sessions[BETA].drop_copy = true;
    world.start_gateway(COPY_HOST).unwrap();
}

/// Enters a sell order of another client of the firm, without a tag.
pub fn enter_untagged_order(world: &mut World, id: u64, quantity: u64) {
    let order = NewOrder::new(
        ClientOrderId(id),
        "X".parse().unwrap(),
        Side::Sell,
        "10".parse().ok(),
        Quantity(quantity),
    );
    let operation = codec::encode(&Operation::New(order));
    world.get_cluster().execute_operation(
        (ClientId(2), SessionId(7)),
        Authority::Client,
        &operation,
    );
}

#[test]
fn copies_agree_with_the_traders_own_reports() {
    let mut world = World::start();
    start_drop_copy(&mut world);
    enter_untagged_order(&mut world, 41, 3);
    world.expect_message_of(BETA, "150=0|11=41|198=2-7-41|797=Y|54=2|151=3");

    for request in [
        "D 11=a|1=ACCT|55=X|54=1|40=2|44=9|38=5".to_owned(),
        format!("G 11=b|41=a|{BUY}|38=6"),
        "F 11=c|41=b|55=X|54=1".to_owned(),
        format!("D 11=d|{BUY}|38=5|59=3"),
        format!("D 11=e|{BUY}|38=5|59=6|126=20270115-08:00:20"),
    ] {
        world.send_message(&request).settle();
    }
    world.run_for(Duration::from_secs(20));

    let mut copies = std::mem::take(&mut world.traders[BETA].inbox);
    let maker_index = copies
        .iter()
        .position(|copy| copy.get_value(11) == Some("41"));
    copies
        .remove(maker_index.unwrap())
        .unwrap()
        .assert_fields("150=F|39=2|32=3|851=1");
    let reports = &world.traders[ALPHA].inbox;
    assert_eq!((copies.len(), reports.len()), (8, 8));
    for (copy, report) in copies.iter().zip(reports) {
        for tag in [
            1, 6, 11, 14, 31, 32, 37, 38, 39, 41, 44, 54, 55, 59, 150, 151, 527,
        ] {
            assert_eq!(
                copy.get_value(tag),
                report.get_value(tag),
                "tag {tag} of {}",
                copy.0
            );
        }
    }

    world.traders[BETA].send_message(&format!("D 11=X|{BUY}|38=5"));
    world.expect_message_of(BETA, "35=j|380=6");
}

#[test]
fn fill_of_an_order_from_before_the_drop_copy_is_reported() {
    let mut world = World::start();
    world
        .send_message(&format!("D 11=a|{BUY}|38=5"))
        .expect_message("150=0");
    start_drop_copy(&mut world);
    enter_untagged_order(&mut world, 41, 3);
    world.expect_message_of(BETA, "150=F|11=a|54=1|32=3|14=3|151=2|38=5");
    world.expect_message_of(BETA, "150=0|11=41");
    world.expect_message_of(BETA, "150=F|11=41|39=2");
}

#[test]
fn lost_directory_repeats_only_the_unconfirmed_copies_with_their_ids() {
    let mut world = World::start();
    start_drop_copy(&mut world);
    world
        .send_message(&format!("D 11=a|1=ACCT|{BUY}|38=5"))
        .expect_message("150=0");
    world.expect_message_of(BETA, "150=0");
    world.run_for(CONFIRMATION_DURATION);
    enter_untagged_order(&mut world, 41, 3);
    world.settle();
    let originals = std::mem::take(&mut world.traders[BETA].inbox);
    originals[0].assert_fields("150=F|11=a|1=ACCT");

    world.kill_gateway(COPY_HOST);
    world.hosts[COPY_HOST].disk.wipe();
    world.start_gateway(COPY_HOST).unwrap();
    assert!(world.try_log_on(BETA, COPY_HOST, true));
    for original in originals {
        let [execution_id, name] = [17, 11].map(|tag| original.get_value(tag).unwrap());
        world.expect_message_of(BETA, &format!("97=Y|17={execution_id}|11={name}"));
    }
    assert_eq!(world.traders[BETA].inbox.front(), None);
}

#[test]
fn drop_copy_that_has_never_logged_on_is_told_of_missed_events() {
    let mut world = World::start();
    start_drop_copy_gateway(&mut world);
    world.settle();
    world.stop_gateway(COPY_HOST);
    enter_untagged_order(&mut world, 1, 1);
    discard_events(&world);
    world.start_gateway(COPY_HOST).unwrap();
    assert!(world.try_log_on(BETA, COPY_HOST, true));
    world.expect_message_of(BETA, "35=B|148=Execution reports may be missing");
}

#[test]
fn removed_drop_copy_gets_its_copies_from_a_standby_that_has_refused_its_logon() {
    let mut world = World::start();
    start_drop_copy(&mut world);
    let config = world.hosts[COPY_HOST].config.clone();
    *world.add_host(COPY_CLIENT, "UNUSED") = config;
    world.start_gateway(2).unwrap();
    assert!(!world.try_log_on(BETA, 2, true));

    let session = world.hosts[2].config.sessions.remove(BETA);
    world.reload_sessions(2);
    world.stop_gateway(COPY_HOST);
    enter_untagged_order(&mut world, 1, 1);
    world.run_for(TAKEOVER_DURATION);
    world.hosts[2].config.sessions.push(session);
    world.reload_sessions(2);
    assert!(world.try_log_on(BETA, 2, true));
    world.expect_message_of(BETA, "150=0|198=2-7-1");
}

#[test]
fn id_that_is_reused_while_the_drop_copy_is_off_does_not_get_the_earlier_order_id() {
    for loses_directory in [false, true] {
        let mut world = World::start();
        start_drop_copy(&mut world);
        enter_untagged_order(&mut world, 1, 1);
        let entry = world.expect_message_of(BETA, "150=0");
        set_drop_copy(&mut world, COPY_CLIENT, false);
        world.enter_other_order(Side::Buy, 1, 10);
        enter_untagged_order(&mut world, 1, 1);
        set_drop_copy(&mut world, COPY_CLIENT, true);
        (0..2).for_each(|_| _ = world.expect_message_of(BETA, "35=B"));
        if loses_directory {
            world.run_for(CONFIRMATION_DURATION);
            world.kill_gateway(COPY_HOST);
            world.hosts[COPY_HOST].disk.wipe();
            world.start_gateway(COPY_HOST).unwrap();
            assert!(world.try_log_on(BETA, COPY_HOST, true));
        }
        world.enter_other_order(Side::Buy, 1, 10);
        let fill = world.expect_message_of(BETA, "150=F|198=2-7-1");
        assert_ne!(fill.get_value(37), entry.get_value(37));
    }
}

#[test]
fn copy_of_an_older_order_without_a_name_has_its_order_id_and_average_price() {
    let mut world = World::start();
    world.enter_other_order(Side::Buy, 1, 13);
    let order_id = world.get_cluster().get_history_length();
    enter_untagged_order(&mut world, 1, 9);
    world.enter_other_order(Side::Buy, 1, 10);
    world.enter_other_order(Side::Buy, 1, 9);
    let replace = codec::encode(&Operation::Replace(Replacement {
        client_order_id: ClientOrderId(2),
        original_client_order_id: ClientOrderId(1),
        price: "8".parse().unwrap(),
        quantity: Quantity(9),
        includes_fills: true,
    }));
    let owner = (ClientId(2), SessionId(7));
    (world.get_cluster()).execute_operation(owner, Authority::Client, &replace);

    start_drop_copy(&mut world);
    world.enter_other_order(Side::Buy, 1, 8);
    world.expect_message_of(
        BETA,
        &format!("150=F|198=2-7-2|37={order_id}|14=4|6=10.0000"),
    );
}

/// Returns the copy of the third fill of an order that has entered under rules version 3, with `early_fill_count` fills
/// under those rules. The drop copy starts after the second fill.
fn copy_fill_of_an_order_of_version_3(early_fill_count: usize) -> Received {
    let mut world = World::new(0);
    world.get_cluster().rules_version = RulesVersion::V3;
    enter_untagged_order(&mut world, 1, 9);
    for index in 0..2 {
        if index == early_fill_count {
            world.get_cluster().rules_version = RulesVersion::V4;
        }
        world.enter_other_order(Side::Buy, 1, 10);
    }
    start_drop_copy(&mut world);
    world.traders[BETA].inbox.clear();
    world.enter_other_order(Side::Buy, 1, 10);
    world.expect_message_of(BETA, "150=F|198=2-7-1|14=3")
}

#[test]
fn copy_of_an_order_of_earlier_rules_has_an_average_price_only_if_all_its_fills_are_later() {
    copy_fill_of_an_order_of_version_3(0).assert_fields("6=10.0000");
    copy_fill_of_an_order_of_version_3(1).assert_fields("6=0.0000");
}

#[test]
#[should_panic(expected = "known issue: the copy has no OrderID")]
fn known_issue_copy_of_an_order_of_earlier_rules_lacks_its_order_id() {
    assert!(
        copy_fill_of_an_order_of_version_3(0).get_value(37) != Some("NONE"),
        "known issue: the copy has no OrderID"
    );
}
