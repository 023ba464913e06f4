//! The order state change matrices of FIX 4.4 (volume 4, formerly appendix D), for the messages that the gateway serves.
//!
//! The gateway sends no Pending Cancel or Pending Replace report, which the matrices make optional.

use kestrel_book::{Operation, SelfTradePrevention, Side};
use kestrel_protocol::codec;
use kestrel_protocol::state_machine::Authority;

use crate::cluster::Pace;
use crate::world::{ALPHA, BETA, CLIENT, World, get_session_id};

const BUY: &str = "55=X|54=1|40=2|44=10";

/// Returns a world in which ALPHA's order `X` for 10,000 rests, and has traded `filled_quantity`.
fn start_with_order(filled_quantity: u64) -> World {
    let mut world = World::start();
    world
        .send_message(&format!("D 11=X|1=A1|{BUY}|38=10000"))
        .expect_message("150=0|39=0|11=X|38=10000|14=0|151=10000|6=0.0000");
    if filled_quantity > 0 {
        fill_order(&mut world, filled_quantity);
        world.expect_message(&format!("150=F|32={filled_quantity}"));
    }
    world
}

fn fill_order(world: &mut World, quantity: u64) {
    world.enter_other_order(Side::Sell, quantity, 10);
}

fn send_replace(world: &mut World, name: &str, original_name: &str, quantity: u64) {
    world.send_message(&format!(
        "G 11={name}|41={original_name}|{BUY}|38={quantity}"
    ));
}

/// Runs `act` while results arrive at once and the event stream stands still.
fn delay_events(world: &mut World, act: impl FnOnce(&mut World)) {
    world.get_cluster().pace.event_percent = 0;
    act(world);
    world.settle();
    world.get_cluster().pace = Pace::IMMEDIATE;
}

#[test]
fn order_is_filled_in_parts() {
    let mut world = start_with_order(0);
    for quantity in [2000, 1000, 7000] {
        fill_order(&mut world, quantity);
    }
    world.expect_message("150=F|39=1|38=10000|14=2000|151=8000|32=2000|31=10.0000|851=1");
    world.expect_message("150=F|39=1|14=3000|151=7000|32=1000");
    world.expect_message("150=F|39=2|14=10000|151=0|32=7000|6=10.0000");
    world.expect_silence();
}

#[test]
fn order_that_the_book_refuses_is_rejected() {
    let mut world = World::start();
    world
        .send_message(&format!("D 11=X|{BUY}|38=0"))
        .expect_message("150=8|39=8|103=13|14=0|151=0");
    world
        .send_message("F 11=Y|41=X|55=X|54=1")
        .expect_message("35=9|39=8|102=1|434=1");
}

#[test]
fn unfilled_order_is_canceled() {
    let mut world = start_with_order(0);
    world
        .send_message("F 11=Y|41=X|55=X|54=1")
        .expect_message("150=4|39=4|11=Y|41=X|1=A1|38=10000|14=0|151=0");
    world
        .send_message("F 11=Z|41=Y|55=X|54=1")
        .expect_message("35=9|11=Z|41=Y|39=4|102=0");
}

#[test]
fn fill_during_a_cancel_precedes_it() {
    let mut world = start_with_order(2000);
    delay_events(&mut world, |world| {
        fill_order(world, 3000);
        world.send_message("F 11=Y|41=X|55=X|54=1");
    });
    world.expect_message("150=F|39=1|11=X|14=5000|151=5000");
    world.expect_message("150=4|39=4|11=Y|41=X|14=5000|151=0");
}

#[test]
fn order_that_fills_before_its_cancel_or_replace_rejects_it_as_too_late() {
    for (request, response_to) in [("F", 1), ("G", 2)] {
        let mut world = start_with_order(2000);
        delay_events(&mut world, |world| {
            fill_order(world, 8000);
            let terms = if request == "F" { "55=X|54=1" } else { BUY };
            world.send_message(&format!("{request} 11=Y|41=X|{terms}|38=12000"));
        });
        world.expect_message("150=F|39=2|11=X");
        world.expect_message(&format!("35=9|11=Y|41=X|39=2|102=0|434={response_to}"));
    }
}

#[test]
fn cancel_may_follow_its_order_at_once() {
    let mut world = World::start();
    world.send_message(&format!("D 11=X|{BUY}|38=10000"));
    world.send_message("F 11=Y|41=X|55=X|54=1");
    let order_id = world
        .expect_message("150=0|11=X")
        .get_value(37)
        .unwrap()
        .to_owned();
    world.expect_message(&format!("150=4|39=4|11=Y|41=X|37={order_id}"));
}

#[test]
fn cancel_of_an_unknown_order_is_rejected() {
    World::start()
        .send_message("F 11=Y|41=X|55=X|54=1")
        .expect_message("35=9|37=NONE|11=Y|41=X|39=8|102=1|434=1");
}

#[test]
fn replace_raises_the_quantity_of_a_partly_filled_order() {
    let mut world = start_with_order(1000);
    delay_events(&mut world, |world| {
        fill_order(world, 100);
        send_replace(world, "Y", "X", 12000);
    });
    world.expect_message("150=F|11=X|38=10000|14=1100|151=8900");
    world.expect_message("150=5|39=1|11=Y|41=X|38=12000|14=1100|151=10900");
    fill_order(&mut world, 10900);
    world.expect_message("150=F|39=2|11=Y|41=|38=12000|14=12000|151=0");
}

#[test]
fn replace_lowers_the_quantity_of_a_partly_filled_order() {
    let mut world = start_with_order(1000);
    send_replace(&mut world, "Y", "X", 8000);
    world.expect_message("150=5|39=1|38=8000|14=1000|151=7000");
}

#[test]
fn replace_to_the_filled_quantity_or_less_leaves_nothing_open() {
    for quantity in [6000, 5000] {
        let mut world = start_with_order(6000);
        send_replace(&mut world, "Y", "X", quantity);
        world.expect_message("150=5|39=2|11=Y|41=X|38=6000|14=6000|151=0");
        fill_order(&mut world, 4000);
        world.expect_silence();
    }
}

#[test]
fn replace_of_an_unfilled_order_to_zero_reports_it_as_canceled() {
    let mut world = start_with_order(0);
    send_replace(&mut world, "Y", "X", 0);
    world.expect_message("150=5|39=4|11=Y|14=0|151=0");
    world
        .send_message("H 11=Y|54=1")
        .expect_message("150=I|39=4");
}

#[test]
fn replaces_may_follow_each_other_at_once() {
    let mut world = start_with_order(1000);
    send_replace(&mut world, "Y", "X", 8000);
    send_replace(&mut world, "Z", "Y", 7000);
    world.expect_message("150=5|11=Y|41=X|38=8000|151=7000");
    world.expect_message("150=5|11=Z|41=Y|38=7000|151=6000");
}

#[test]
fn request_behind_a_rejected_replace_applies_to_the_last_accepted_order() {
    // The book refuses the first quantity, and the gateway the second.
    for (quantity, reason) in [("9223372036854775808", 2), ("0.5", 99)] {
        let mut world = start_with_order(0);
        world.send_message(&format!("G 11=Y|41=X|{BUY}|38={quantity}"));
        send_replace(&mut world, "Z", "Y", 7000);
        world.expect_message(&format!("35=9|11=Y|41=X|39=0|434=2|102={reason}"));
        world.expect_message("150=5|11=Z|41=X|38=7000");

        world.send_message(&format!("G 11=V|41=Z|{BUY}|38={quantity}"));
        world.send_message("F 11=W|41=V|55=X|54=1");
        world.expect_message("35=9|11=V|41=Z|39=0");
        world.expect_message("150=4|39=4|11=W|41=Z");
        assert_eq!(world.get_cluster().get_order_count(), 0);
    }
}

#[test]
fn request_for_a_superseded_name_is_rejected_but_not_as_too_late() {
    let mut world = start_with_order(0);
    send_replace(&mut world, "Y", "X", 8000);
    world.expect_message("150=5");
    send_replace(&mut world, "Z", "X", 7000);
    world.expect_message("35=9|11=Z|41=Y|39=0|102=99");
}

#[test]
fn replace_takes_its_own_instruction_and_account() {
    let mut world = World::start();
    world.enter_other_order(Side::Sell, 5, 11);
    world
        .send_message(&format!("D 11=X|1=A1|{BUY}|38=10|18=6"))
        .expect_message("150=0|18=6|1=A1");
    world
        .send_message("G 11=Y|41=X|55=X|54=1|40=2|44=11|38=10|18=6")
        .expect_message("35=9|39=0");
    world
        .send_message("G 11=Z|41=X|1=A2|55=X|54=1|40=2|44=11|38=10")
        .expect_message("150=5|18=|1=A2");
    world.expect_message("150=F|32=5|1=A2|851=2");
    world
        .send_message("G 11=V|41=Z|55=X|54=1|40=2|44=11|38=10|18=6")
        .expect_message("150=5|18=6|1=A2");
}

#[test]
fn replace_cannot_change_side_symbol_or_type() {
    let mut world = start_with_order(0);
    for terms in [
        "55=X|54=2|40=2|44=10",
        "55=OTHER|54=1|40=2|44=10",
        "55=X|54=1|40=1",
        "55=X|54=1|40=2|44=10|59=3",
        "55=X|54=1|40=2|44=10|37=999999",
    ] {
        world
            .send_message(&format!("G 11=Y|41=X|{terms}|38=5"))
            .expect_message("35=9|39=0|102=99|434=2");
    }
}

#[test]
fn cancellation_by_others_is_reported_without_an_original_name() {
    let mut world = start_with_order(1000);
    let cancel = codec::encode(&Operation::CancelClientOrders);
    let authority = Authority::Firm(Default::default());
    world
        .get_cluster()
        .execute_operation((CLIENT, get_session_id(ALPHA)), authority, &cancel);
    world.expect_message("150=4|39=4|11=X|41=|14=1000|151=0|58=canceled by the firm");
}

#[test]
fn self_trade_prevention_reports_the_canceled_order() {
    let mut world = World::new(0);
    world.hosts[0].config.sessions[ALPHA].self_trade_prevention =
        Some(SelfTradePrevention::CancelResting);
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world
        .send_message(&format!("D 11=X|{BUY}|38=5"))
        .expect_message("150=0");
    world
        .send_message("D 11=Y|55=X|54=2|40=2|44=10|38=5")
        .expect_message("150=0|11=Y");
    world.expect_message("150=4|11=X|58=self-trade prevention");
}

#[test]
fn duplicate_name_is_rejected_with_the_state_of_the_existing_order() {
    let mut world = start_with_order(1000);
    world
        .send_message(&format!("D 11=X|{BUY}|38=15000"))
        .expect_message("150=8|39=1|103=6|38=10000|14=1000|151=9000");
    world
        .send_message("F 11=X|41=X|55=X|54=1")
        .expect_message("35=9|39=1|102=6");
    assert_eq!(world.count_entries(), 1);
}

#[test]
fn possible_resend_gets_the_status_of_a_known_order_and_enters_an_unknown_one() {
    let mut world = start_with_order(1000);
    world
        .send_message(&format!("D 97=Y|11=X|{BUY}|38=10000"))
        .expect_message("150=I|39=1|11=X|14=1000|17=0");
    world
        .send_message(&format!("D 97=Y|11=Y|{BUY}|38=15000"))
        .expect_message("150=0|11=Y");
    assert_eq!(world.count_entries(), 2);
}

#[test]
fn status_follows_the_order_through_its_states() {
    let mut world = World::start();
    let request_status = |world: &mut World, name: &str, expected: &str| {
        world.send_message(&format!("H 11={name}|55=X|54=1|790=Q"));
        world.expect_message(&format!("150=I|17=0|790=Q|{expected}"));
    };
    request_status(&mut world, "X", "37=NONE|39=8|103=5|14=0|151=0");

    world.get_cluster().pace.execution_percent = 0;
    world.send_message(&format!("D 11=X|{BUY}|38=10000"));
    request_status(&mut world, "X", "39=A|151=10000");
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.expect_message("150=0");
    request_status(&mut world, "X", "39=0|151=10000");

    world.get_cluster().pace.execution_percent = 0;
    send_replace(&mut world, "Y", "X", 12000);
    world.send_message("F 11=Z|41=Y|55=X|54=1");
    request_status(&mut world, "Y", "39=E|11=Y|41=X|38=10000");
    request_status(&mut world, "Z", "39=6|11=Z");
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.expect_message("150=5");
    world.expect_message("150=4");
    request_status(&mut world, "X", "39=4|11=Z|38=12000|151=0");
}

#[test]
fn immediate_orders_report_their_fills_and_then_their_remainder() {
    let mut world = World::start();
    world.enter_other_order(Side::Sell, 600, 9);
    world.enter_other_order(Side::Sell, 400, 10);
    world
        .send_message(&format!("D 11=X|{BUY}|38=10000|59=4"))
        .expect_message("150=0|59=4");
    world.expect_message("150=4|39=4|14=0|151=0");

    world.send_message(&format!("D 11=Y|{BUY}|38=10000|59=3"));
    let entry = world.expect_message("150=0|59=3|151=10000");
    let fill = world.expect_message("150=F|39=1|32=600|31=9.0000|151=9400");
    world.expect_message("150=F|39=1|32=400|14=1000|6=9.4000");
    world.expect_message("150=4|39=4|14=1000|151=0");
    assert_eq!(entry.get_value(60), fill.get_value(60));
}

#[test]
fn reports_state_the_terms_that_the_book_applies() {
    let mut world = World::start();
    for (index, (terms, expected)) in [
        ("40=2|44=10", "40=2|59=0|18="),
        ("40=2|44=10|59=0", "40=2|59=0"),
        ("40=2|44=10|59=6|432=20270120", "59=6|432=20270120|126="),
        (
            "40=2|44=10|59=6|126=20270120-10:00:00",
            "59=6|126=20270120-10:00:00.000|432=",
        ),
        ("40=2|44=10|59=1|18=6", "40=2|59=1|18=6"),
        ("40=1|44=0|59=0", "40=1|59=3|44="),
    ]
    .into_iter()
    .enumerate()
    {
        world
            .send_message(&format!("D 11={index}|55=X|54=1|38=1|{terms}"))
            .expect_message(&format!("150=0|{expected}"));
    }
}

#[test]
fn sessions_share_no_order_id_or_execution_id() {
    let mut world = World::start();
    for index in 0..500 {
        world.traders[ALPHA].send_message(&format!("D 11={index}|{BUY}|38=1"));
        world.traders[BETA].send_message(&format!("D 11={index}|55=X|54=2|40=2|44=10|38=1"));
    }
    world.settle();

    let count_distinct = |tag| {
        let reports = world.traders.iter().flat_map(|trader| &trader.inbox);
        let values = reports.map(|report| report.get_value(tag).unwrap());
        values.collect::<std::collections::BTreeSet<_>>().len()
    };
    assert_eq!([37, 17].map(count_distinct), [1000, 2000]);
}

#[test]
fn mass_cancel_spans_pages_and_later_orders_wait_for_it() {
    const ORDER_COUNT: usize = 2500;
    let mut world = World::start();
    for index in 0..ORDER_COUNT {
        world.send_message(&format!("D 11={index}|{BUY}|38=1"));
    }
    world.send_message("q 11=all|530=1|55=X");
    world.send_message(&format!("D 11=late|{BUY}|38=1"));
    world.settle();

    let inbox = &world.traders[ALPHA].inbox;
    let report = inbox
        .iter()
        .find(|report| report.get_value(35) == Some("r"));
    report
        .unwrap()
        .assert_fields(&format!("11=all|531=1|533={ORDER_COUNT}"));
    assert_eq!(inbox.len(), 2 * ORDER_COUNT + 2);
    assert_eq!(world.get_cluster().get_order_count(), 1);
}

#[test]
fn report_of_a_mass_cancel_has_its_side() {
    let mut world = start_with_order(0);
    world
        .send_message("q 11=sells|530=7|54=2")
        .expect_message("35=r|531=7|54=2|533=0");
}
