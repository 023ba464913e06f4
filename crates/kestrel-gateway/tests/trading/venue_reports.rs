//! Reports that must agree with the venue: expiries, unknown symbols, trading status and ExecIDs.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_book::{MarketOperation, Operation, Side};
use kestrel_client::ClientId;
use kestrel_protocol::codec;
use kestrel_protocol::state_machine::Authority;

use crate::recovery::BUY;
use crate::world::{ALPHA, BETA, World};

const STATUS_DURATION: Duration = Duration::from_secs(2);

#[test]
fn market_order_executes_only_before_its_expiry() {
    let mut world = World::start();
    world.enter_other_order(Side::Sell, 100, 10);
    let terms = "55=X|54=1|40=1|38=10|59=6";
    for (name, expiry) in [("time", "126=20270115-07:59:00"), ("date", "432=20270114")] {
        world.send_message(&format!("D 11={name}|{terms}|{expiry}"));
        world.expect_message("150=8|103=4|14=0");
    }
    world.send_message(&format!("D 11=valid|{terms}|126=20270115-09:00:00"));
    world.expect_message("150=0|59=3|126=");
    world.expect_message("150=F|39=2");
}

#[test]
fn mass_cancel_of_a_symbol_in_the_wrong_letter_case_is_rejected() {
    let mut world = World::start();
    world.send_message(&format!("D 11=a|{BUY}|38=5"));
    world.send_message("q 11=wrong|530=1|55=x");
    world.send_message("q 11=right|530=1|55=X");
    world.expect_message("150=0");
    world.expect_message("35=r|11=wrong|55=x|530=1|531=0|532=1|533=0");
    world.expect_message("35=r|11=right|531=1|533=1");
    world.expect_message("150=4|11=a");
}

fn set_halts(world: &mut World, is_halted: bool) {
    for symbol in ["X", "EMPTY"].map(|symbol| symbol.parse().unwrap()) {
        let operation = if is_halted {
            Operation::HaltSymbol(symbol)
        } else {
            Operation::ResumeSymbol(symbol)
        };
        world.administer(Authority::Quorum, &codec::encode(&operation));
    }
    let operation = MarketOperation::SetMarketHalt(is_halted);
    world.administer(Authority::Quorum, &operation.encode());
    world.run_for(STATUS_DURATION);
}

/// Returns a world in which ALPHA has been told of three halts, and has then disconnected.
fn disconnect_during_halts() -> World {
    let mut world = World::start();
    world.enter_other_order(Side::Sell, 1, 10);
    set_halts(&mut world, true);
    assert_eq!(take_statuses(&mut world), ["EMPTY 2", "X 2", "venue 1"]);
    world.disconnect(ALPHA);
    world
}

fn take_statuses(world: &mut World) -> Vec<String> {
    world.run_for(STATUS_DURATION);
    let mut statuses = Vec::from_iter(world.traders[ALPHA].notices.drain(..).map(|notice| {
        let status = notice.get_value(326).or(notice.get_value(340)).unwrap();
        format!("{} {status}", notice.get_value(55).unwrap_or("venue"))
    }));
    statuses.sort();
    statuses
}

#[test]
fn logon_reports_the_end_of_each_halt_that_the_trader_was_told_of() {
    for is_restarted in [false, true] {
        let mut world = disconnect_during_halts();
        if is_restarted {
            world.stop_gateway(0);
        }
        set_halts(&mut world, false);
        if is_restarted {
            world.start_gateway(0).unwrap();
        }

        // After a reset, the trader could not detect that it has lost the first notices.
        for is_reset in [false, true] {
            world.log_on(ALPHA, is_reset);
            assert_eq!(take_statuses(&mut world), ["EMPTY 3", "X 3", "venue 2"]);
        }
        world.run_for(Duration::from_secs(120));
        world.log_on(ALPHA, true);
        assert!(take_statuses(&mut world).is_empty());
    }
}

#[test]
fn logon_after_a_takeover_reports_the_venue_and_every_listed_or_resumed_symbol() {
    let mut world = disconnect_during_halts();
    world.kill_gateway(0);
    set_halts(&mut world, false);
    world.start_gateway(1).unwrap();
    assert!(world.try_log_on(ALPHA, 1, true));
    assert_eq!(take_statuses(&mut world), ["EMPTY 3", "X 3", "venue 2"]);
}

#[test]
fn order_that_left_the_book_during_a_gap_gets_an_unused_execution_id() {
    let mut world = World::start();
    world.send_message(&format!("D 11=a|{BUY}|38=5"));
    let entry = world.expect_message("150=0");
    world.kill_gateway(0);
    let cancel = codec::encode(&Operation::CancelClientOrders);
    world.administer(Authority::Firm(Default::default()), &cancel);
    let event_count = world.get_cluster().get_events().len();
    world.get_cluster().first_event_index = event_count;

    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.expect_message("35=B");
    let report = world.expect_message("150=3|11=a");
    // Another gateway may have reported the cancellation under this ExecID.
    let cancellation_id = format!("{}-C", entry.get_value(37).unwrap());
    assert_ne!(report.get_value(17).unwrap(), cancellation_id);
}

#[test]
fn refusals_get_unused_execution_ids_under_another_key_without_the_state() {
    let mut world = World::start();
    let mut execution_ids = BTreeSet::new();
    for client in [ClientId(1), ClientId(2)] {
        for index in 0..500 {
            world.send_message(&format!("D 11={index}|{BUY}|38=5|18=1"));
        }
        world.settle();
        let reports = world.traders[ALPHA].inbox.drain(..);
        execution_ids.extend(reports.filter_map(|report| report.get_value(17).map(String::from)));

        world.kill_gateway(0);
        world.hosts[0].disk.wipe();
        let old_client = std::mem::replace(&mut world.hosts[0].config.client, client);
        world.get_cluster().revoke_client(old_client);
        world.start_gateway(0).unwrap();
        world.log_on(ALPHA, true);
    }
    assert_eq!(execution_ids.len(), 1000);
}

#[test]
fn large_resend_is_spread_over_rounds_and_delays_no_other_trader() {
    const REPORT_COUNT: usize = 4000;

    let mut world = World::start();
    let first_number = world.traders[ALPHA].last_received;
    for index in 0..REPORT_COUNT {
        world.send_message(&format!("H 11={index}|54=1"));
    }
    world.settle();
    assert_eq!(world.traders[ALPHA].inbox.drain(..).count(), REPORT_COUNT);

    world.traders[ALPHA].last_received = first_number;
    world.send_message(&format!("2 7={}|16=0", first_number + 1));
    world.send_message(&format!("H 11={REPORT_COUNT}|54=1"));
    world.traders[BETA].send_message(&format!("D 11=a|{BUY}|38=5"));
    while world.traders[BETA].inbox.is_empty() {
        world.run_for(Duration::from_millis(20));
    }
    assert!(world.traders[ALPHA].inbox.len() < REPORT_COUNT / 2);

    world.run_for(STATUS_DURATION);
    let trader = &world.traders[ALPHA];
    let names = trader
        .inbox
        .iter()
        .map(|report| report.get_value(11).unwrap());
    assert!(names.eq((0..=REPORT_COUNT).map(|index| index.to_string())));
    assert_eq!(trader.gap_count, 0);
}

#[test]
fn resend_that_skips_a_discarded_report_is_followed_by_news() {
    const SENT_MESSAGES_MAX: usize = 250_000;

    let mut world = World::start();
    let first_number = world.traders[ALPHA].last_received + 1;
    for index in 0..=SENT_MESSAGES_MAX {
        world.send_message("H 11=a|54=1");
        if index % 4000 == 0 {
            world.run_for(Duration::from_millis(20));
        }
    }
    world.settle();
    assert_eq!(
        world.traders[ALPHA].inbox.drain(..).count(),
        SENT_MESSAGES_MAX + 1
    );

    let second_number = first_number + 1;
    world.send_message(&format!("2 7={second_number}|16={second_number}"));
    world.expect_silence();
    world.send_message(&format!("2 7={first_number}|16={second_number}"));
    world.expect_message("35=B").assert_text_contains("too old");
}
