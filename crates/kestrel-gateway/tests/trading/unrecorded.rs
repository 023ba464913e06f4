//! What a gateway does about refusals, orders and sequences of which neither its directory nor its notes have a record.

use std::time::Duration;

use kestrel_client::{ClientId, SessionId};

use crate::failover::restore_copy_after;
use crate::recovery::{BUY, start_with_orders};
use crate::world::{ALPHA, CLIENT, World, get_session_id};

const CONTROL_SESSION: SessionId = SessionId(3_999_999_000);
const NEW_CLIENT: ClientId = ClientId(1);

fn send_refused_order(world: &mut World) {
    let session = get_session_id(ALPHA);
    world.get_cluster().refusal_counts.insert(session, 1);
    world.send_message(&format!("D 11=X|{BUY}|38=1"));
}

fn refuse_control_operations(world: &mut World) {
    let refusal_counts = &mut world.get_cluster().refusal_counts;
    refusal_counts.insert(CONTROL_SESSION, u32::MAX);
}

/// Returns in the step in which ALPHA receives the refusal of order `X`.
fn wait_for_refusal(world: &mut World) {
    let refusal = (0..1000).find_map(|_| {
        world.run_for(Duration::from_millis(20));
        world.traders[ALPHA].inbox.pop_front()
    });
    refusal.unwrap().assert_fields("35=j|379=X|380=4");
}

#[test]
fn copy_from_before_a_limit_that_refuses_notes_enters_no_refused_order() {
    for client in [CLIENT, NEW_CLIENT] {
        for limit_age_ms in [0, 1100, 3000, 30_000] {
            let mut world = World::start();
            restore_copy_after(&mut world, |world| {
                refuse_control_operations(world);
                world.run_for(Duration::from_millis(limit_age_ms));
                send_refused_order(world);
                wait_for_refusal(world);
                // No operation that the gateway has in flight executes.
                world.get_cluster().drop_submissions();
                world.get_cluster().refusal_counts.clear();
                world.hosts[0].config.client = client;
            });
            world.log_on(ALPHA, false);
            world.expect_message("35=j|379=X");
            assert_eq!(world.count_entries(), 0);
        }
    }
}

#[test]
fn trader_cancels_after_a_refusal_while_a_limit_refuses_notes() {
    let mut world = start_with_orders();
    refuse_control_operations(&mut world);
    world.run_for(Duration::from_secs(20));
    for _ in 0..2 {
        send_refused_order(&mut world);
        wait_for_refusal(&mut world);
    }
    world.send_message("F 11=cancel|41=rest|55=X|54=1");
    world.expect_message("150=4|11=cancel");
}

#[test]
fn copy_of_a_session_whose_note_exceeds_the_quota_enters_no_refused_order() {
    for client in [CLIENT, NEW_CLIENT] {
        let mut world = World::new(0);
        world.get_cluster().rejects_notes = true;
        world.start_gateway(0).unwrap();
        world.log_on(ALPHA, false);
        restore_copy_after(&mut world, |world| {
            send_refused_order(world);
            wait_for_refusal(world);
            world.hosts[0].config.client = client;
        });
        world.log_on(ALPHA, false);
        world.expect_message("35=j|379=X");
        assert_eq!(world.count_entries(), 0);
    }
}

#[test]
fn refusal_waits_while_a_quota_refuses_the_control_session() {
    let mut world = World::start();
    world.get_cluster().take_session(CLIENT, CONTROL_SESSION);
    world.get_cluster().refused_sessions.insert(CONTROL_SESSION);
    send_refused_order(&mut world);
    world.run_for(Duration::from_secs(3));
    world.expect_silence();

    world.get_cluster().refused_sessions.clear();
    wait_for_refusal(&mut world);
}

#[test]
fn deposed_gateway_without_a_quorum_answers_no_logon_with_any_number() {
    for is_reset in [false, true] {
        for heartbeat_count in 0..8 {
            let mut world = start_with_orders();
            (0..4).for_each(|_| world.send_message("0").settle());
            world.start_gateway(1).unwrap();
            world.connect(ALPHA, 1, true);
            for step_index in (0..400).rev() {
                if step_index < heartbeat_count {
                    world.send_message("0");
                }
                world.advance_clock();
                world.step_host(1).unwrap();
            }
            assert!(world.traders[ALPHA].is_logged_on);

            world.get_cluster().pace.execution_percent = 0;
            world.connect(ALPHA, 0, is_reset);
            world.run_for(Duration::from_secs(3));
            assert!(!world.traders[ALPHA].is_logged_on, "is_reset {is_reset}");
        }
    }
}

#[test]
fn copy_of_a_session_without_a_note_reuses_no_number() {
    let mut world = World::new(0);
    world.get_cluster().rejects_notes = true;
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, false);
    restore_copy_after(&mut world, |world| {
        (0..21_000).for_each(|_| _ = world.send_message("H 11=X|54=1"));
        world.settle();
        assert_eq!(world.traders[ALPHA].inbox.len(), 21_000);
    });
    // The trader panics at a used MsgSeqNum.
    world.log_on(ALPHA, false);
}
