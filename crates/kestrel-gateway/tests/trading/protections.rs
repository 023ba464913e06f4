//! Cancel on disconnect, the maximum age, kill switches, price rules and short sales.

use std::time::Duration;

use kestrel_book::{MarketOperation, RejectReason, Side, SymbolRules};
use kestrel_protocol::ids::{ReplicaId, SessionId};
use kestrel_protocol::state_machine::Authority;

use crate::cluster::Pace;
use crate::recovery::{BUY, restart_gateway};
use crate::world::{ALPHA, BETA, CLIENT, World, get_session_id};

/// The book's shortest lease is 7 s.
const LAPSE_DURATION: Duration = Duration::from_secs(9);
const CONTROL_SESSION: SessionId = SessionId(3_999_999_000);

/// Returns a world with one resting order of each trader, of which ALPHA has cancel on disconnect.
fn start_with_cancel_on_disconnect() -> World {
    let mut world = World::start_with_session(|session| session.cancel_on_disconnect = true);
    for trader_index in [ALPHA, BETA] {
        world.traders[trader_index].send_message(&format!("D 11=a|{BUY}|38=1"));
        world.expect_message_of(trader_index, "150=0");
    }
    world
}

#[track_caller]
fn expect_order_count(world: &mut World, expected: usize) {
    world.settle();
    assert_eq!(world.get_cluster().get_order_count(), expected);
}

#[test]
fn disconnect_cancels_the_resting_and_pending_orders_and_none_of_the_next_connection() {
    let mut world = start_with_cancel_on_disconnect();
    world.run_for(2 * LAPSE_DURATION);
    expect_order_count(&mut world, 2);

    world.get_cluster().pace.execution_percent = 0;
    world
        .send_message(&format!("D 11=pending|{BUY}|38=1"))
        .expect_silence();
    world.log_on(ALPHA, false);
    world
        .send_message(&format!("D 11=next|{BUY}|38=1"))
        .expect_silence();
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.run_for(LAPSE_DURATION);
    for (name, status) in [("a", "4"), ("pending", "4"), ("next", "0")] {
        world.traders[ALPHA].inbox.clear();
        world
            .send_message(&format!("H 11={name}|54=1"))
            .expect_message(&format!("39={status}"));
    }

    world.disconnect(ALPHA);
    world.disconnect(BETA);
    expect_order_count(&mut world, 1);
}

#[test]
fn disconnect_that_is_refused_or_misses_events_cancels_although_the_trader_has_returned() {
    let faults: [fn(&mut World); 3] = [
        |world| _ = (world.get_cluster().refusal_counts).insert(get_session_id(ALPHA), 3),
        |world| {
            let mut cluster = world.get_cluster();
            cluster.take_session(CLIENT, get_session_id(ALPHA));
            cluster.refused_sessions.insert(get_session_id(ALPHA));
        },
        |world| {
            world.get_cluster().pace.event_percent = 0;
            world
                .get_cluster()
                .take_session(CLIENT, get_session_id(ALPHA));
            world.enter_other_order(Side::Buy, 1, 11);
            world.enter_other_order(Side::Sell, 1, 11);
            let mut cluster = world.get_cluster();
            cluster.first_event_index = cluster.get_events().len();
            cluster.pace = Pace::IMMEDIATE;
        },
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut world = start_with_cancel_on_disconnect();
        world.get_cluster().delayed_session = Some(get_session_id(ALPHA));
        world.log_on(ALPHA, false);
        inject_fault(&mut world);
        world.get_cluster().delayed_session = None;
        world.settle();
        world.get_cluster().refused_sessions.clear();
        world.run_for(2 * LAPSE_DURATION);
        assert_eq!(world.get_cluster().get_order_count(), 1, "fault {index}");

        world.send_message(&format!("D 11=next|{BUY}|38=1"));
        world.run_for(LAPSE_DURATION);
        assert_eq!(world.get_cluster().get_order_count(), 2, "fault {index}");
    }
}

#[test]
fn dead_gateway_loses_the_orders_after_the_lease_and_a_restarted_one_at_once() {
    let mut world = start_with_cancel_on_disconnect();
    world.kill_gateway(0);
    expect_order_count(&mut world, 2);
    world.run_for(LAPSE_DURATION);
    expect_order_count(&mut world, 1);
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.expect_message("150=4|11=a|58=canceled on disconnect");

    world
        .send_message(&format!("D 11=b|{BUY}|38=1"))
        .expect_message("150=0");
    restart_gateway(&mut world);
    expect_order_count(&mut world, 1);
}

#[test]
fn outage_and_an_ended_lease_cancel_nothing() {
    let mut world = start_with_cancel_on_disconnect();
    world.get_cluster().pace.execution_percent = 0;
    world.run_for(2 * LAPSE_DURATION);
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.run_for(LAPSE_DURATION);
    expect_order_count(&mut world, 2);

    world.hosts[0].config.sessions[ALPHA].cancel_on_disconnect = false;
    world.reload_sessions(0);
    expect_order_count(&mut world, 1);
    world.log_on(ALPHA, false);
    world.send_message(&format!("D 11=b|{BUY}|38=1")).settle();
    world.disconnect(ALPHA);
    world.run_for(LAPSE_DURATION);
    expect_order_count(&mut world, 2);
}

#[test]
fn delayed_order_of_a_dead_gateway_is_refused_after_the_lapse() {
    let mut world = start_with_cancel_on_disconnect();
    world.get_cluster().delayed_session = Some(get_session_id(ALPHA));
    world
        .send_message(&format!("D 11=late|{BUY}|38=1"))
        .expect_silence();
    world.kill_gateway(0);
    world.run_for(LAPSE_DURATION);
    world.get_cluster().delayed_session = None;
    world.get_cluster().execute_submissions();
    expect_order_count(&mut world, 1);
    let (.., result) = world.get_cluster().executions.pop().unwrap();
    assert_eq!(result.get_reject_reason(), Some(RejectReason::LeaseLapsed));
}

#[test]
fn connected_trader_is_protected_again_after_a_lapse() {
    let mut world = start_with_cancel_on_disconnect();
    world.get_cluster().delayed_session = Some(CONTROL_SESSION);
    world.run_for(LAPSE_DURATION);
    world.get_cluster().delayed_session = None;
    world.run_for(Duration::from_secs(3));
    expect_order_count(&mut world, 1);

    world.send_message(&format!("D 11=b|{BUY}|38=1"));
    expect_order_count(&mut world, 2);
    world.kill_gateway(0);
    world.run_for(LAPSE_DURATION);
    expect_order_count(&mut world, 1);
}

#[test]
fn ending_of_a_lease_cancels_no_order_of_the_next_connection() {
    let mut world = start_with_cancel_on_disconnect();
    // The mass cancel's result arrives before the events that close its orders.
    world.get_cluster().pace.event_percent = 0;
    world.get_cluster().delayed_session = Some(CONTROL_SESSION);
    world.disconnect(ALPHA);
    expect_order_count(&mut world, 1);
    world.get_cluster().pace = Pace::IMMEDIATE;
    world.log_on(ALPHA, false);
    world.send_message(&format!("D 11=next|{BUY}|38=1"));
    expect_order_count(&mut world, 2);

    world.get_cluster().delayed_session = None;
    world.run_for(LAPSE_DURATION);
    expect_order_count(&mut world, 2);
}

#[test]
fn session_that_returns_after_a_restart_loses_the_orders_of_the_dead_process() {
    let mut world = start_with_cancel_on_disconnect();
    world.kill_gateway(0);
    let session = world.hosts[0].config.sessions.remove(ALPHA);
    world.start_gateway(0).unwrap();
    expect_order_count(&mut world, 2);

    world.hosts[0].config.sessions.insert(ALPHA, session);
    world.reload_sessions(0);
    world.log_on(ALPHA, false);
    expect_order_count(&mut world, 1);
}

#[test]
fn restart_without_a_session_leaves_none_of_its_resting_or_pending_orders() {
    for downtime in [Duration::ZERO, LAPSE_DURATION] {
        let mut world = start_with_cancel_on_disconnect();
        world.get_cluster().delayed_session = Some(get_session_id(ALPHA));
        world
            .send_message(&format!("D 11=pending|{BUY}|38=1"))
            .expect_silence();
        world.kill_gateway(0);
        world.get_cluster().drop_submissions();
        world.get_cluster().delayed_session = None;
        world.run_for(downtime);

        world.hosts[0].config.sessions.remove(ALPHA);
        world.start_gateway(0).unwrap();
        world.run_for(LAPSE_DURATION);
        expect_order_count(&mut world, 1);
    }
}

/// Release 0.3.0 stored a pending order of a protected session as this test does: without `needs_lease`.
#[test]
fn pending_order_is_rejected_if_its_trader_is_removed_before_the_restart() {
    for is_id_reassigned in [false, true] {
        let mut world = World::start();
        world.get_cluster().delayed_session = Some(get_session_id(ALPHA));
        world
            .send_message(&format!("D 11=pending|{BUY}|38=1"))
            .expect_silence();
        world.kill_gateway(0);
        world.get_cluster().drop_submissions();
        world.get_cluster().delayed_session = None;
        world.run_for(LAPSE_DURATION);

        let sessions = world.hosts[0].config.sessions.clone();
        match is_id_reassigned {
            true => world.hosts[0].config.sessions[ALPHA].comp_id = "OTHER".into(),
            false => _ = world.hosts[0].config.sessions.remove(ALPHA),
        }
        world.start_gateway(0).unwrap();
        world.run_for(LAPSE_DURATION);
        assert_eq!(world.count_entries(), 0);

        world.hosts[0].config.sessions = sessions;
        world.reload_sessions(0);
        world.log_on(ALPHA, false);
        world.expect_message("150=8|11=pending|103=0");
        assert_eq!(world.count_entries(), 0);
    }
}

#[test]
fn setting_of_a_refused_trader_cancels_no_order_of_the_trader_that_owns_its_id() {
    let mut world = World::start();
    world
        .send_message(&format!("D 11=a|{BUY}|38=1"))
        .expect_message("150=0");
    let session = &mut world.hosts[0].config.sessions[ALPHA];
    session.comp_id = "OTHER".into();
    session.cancel_on_disconnect = true;
    world.kill_gateway(0);
    world.start_gateway(0).unwrap();
    world.run_for(LAPSE_DURATION);
    expect_order_count(&mut world, 1);
}

#[test]
fn lease_of_a_dead_process_cancels_no_order_of_an_unprotected_connection() {
    let mut world = start_with_cancel_on_disconnect();
    world.kill_gateway(0);
    world.hosts[0].config.sessions[ALPHA].cancel_on_disconnect = false;
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    world.send_message(&format!("D 11=b|{BUY}|38=1"));
    world.run_for(LAPSE_DURATION);
    for (name, status) in [("a", "4"), ("b", "0")] {
        world.traders[ALPHA].inbox.clear();
        world
            .send_message(&format!("H 11={name}|54=1"))
            .expect_message(&format!("39={status}"));
    }
}

#[test]
fn order_and_replace_past_their_maximum_age_are_rejected_and_a_cancel_is_not() {
    let mut world =
        World::start_with_session(|session| session.order_age_max_ms = 500.try_into().ok());
    world
        .send_message(&format!("D 11=a|{BUY}|38=1"))
        .expect_message("150=0");
    world.get_cluster().pace.execution_percent = 0;
    world.send_message(&format!("D 11=late|1=ACCT|{BUY}|38=1"));
    world.send_message(&format!("G 11=b|41=a|{BUY}|38=2"));
    world.send_message("F 11=c|41=a|55=X|54=1");
    world.run_for(Duration::from_secs(1));

    world.get_cluster().pace = Pace::IMMEDIATE;
    world.expect_message("150=8|39=8|103=8|11=late|1=ACCT|37=NONE");
    world.expect_message("35=9|11=b|41=a|434=2|39=0");
    world.expect_message("150=4|11=c");

    // The age of a retransmission counts from its original.
    world.disconnect(ALPHA);
    world.send_message(&format!("D 11=queued|{BUY}|38=1"));
    world.run_for(Duration::from_secs(1));
    world.log_on(ALPHA, false);
    world.expect_message("150=8|103=8|11=queued");
    assert_eq!(world.count_entries(), 1);
}

#[test]
fn kill_switch_stops_one_trader_until_it_is_released() {
    let mut world = World::start();
    let set_switch = |world: &mut World, is_engaged| {
        let session = Some(get_session_id(ALPHA));
        let operation = MarketOperation::SetKillSwitch {
            session,
            is_engaged,
        };
        world.administer(Authority::Firm(ReplicaId(0)), &operation.encode());
    };
    world
        .send_message(&format!("D 11=a|{BUY}|38=1"))
        .expect_message("150=0");

    set_switch(&mut world, true);
    world.expect_message("35=B|148=Kill switch engaged");
    world.expect_message("150=4|11=a|58=kill switch");
    world
        .send_message(&format!("D 11=b|{BUY}|38=1"))
        .expect_message("150=8|103=0");
    world.traders[BETA].send_message(&format!("D 11=b|{BUY}|38=1"));
    world.expect_message_of(BETA, "150=0");

    set_switch(&mut world, false);
    world.expect_message("35=B|148=Kill switch released");
    restart_gateway(&mut world);
    world.log_on(ALPHA, false);
    world
        .send_message(&format!("D 11=c|{BUY}|38=1"))
        .expect_message("150=0");
}

#[test]
fn price_rules_reject_with_their_reason() {
    let mut world = World::start();
    let operation = MarketOperation::SetDefaultSymbolRules(SymbolRules::STANDARD);
    world.administer(Authority::Quorum, &operation.encode());
    world.enter_other_order(Side::Sell, 1, 10);
    for (name, price, code, text) in [("a", "9.001", 99, "tick"), ("b", "12", 3, "band")] {
        world
            .send_message(&format!("D 11={name}|55=X|54=1|40=2|44={price}|38=1"))
            .expect_message(&format!("150=8|103={code}"))
            .assert_text_contains(text);
    }
}

#[test]
fn short_sale_keeps_its_side_and_both_sides_get_one_trade_id() {
    let mut world = World::start();
    world
        .send_message("D 11=a|55=X|54=5|40=2|44=10|38=5")
        .expect_message("150=0|54=5");
    world
        .send_message("G 11=b|41=a|55=X|54=2|40=2|44=10|38=6")
        .expect_message("35=9");
    world
        .send_message("D 11=c|55=X|54=6|40=2|44=10|38=5")
        .expect_message("150=8|103=11");
    world
        .send_message("q 11=d|530=7|54=5")
        .expect_message("35=r|531=0");

    world.traders[BETA].send_message(&format!("D 11=a|{BUY}|38=2"));
    let position = world
        .expect_message_of(BETA, "150=0")
        .get_value(37)
        .unwrap()
        .to_owned();
    world.expect_message_of(BETA, &format!("150=F|527=T{position}-1"));
    world.expect_message(&format!("150=F|54=5|527=T{position}-1"));
    world
        .send_message("F 11=e|41=a|55=X|54=5")
        .expect_message("150=4|54=5");
}
