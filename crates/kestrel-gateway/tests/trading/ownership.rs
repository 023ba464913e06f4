//! One pair of CompIDs in the configurations of two keys of a firm, or under two session ids.

use kestrel_book::{ExtendedOperation, Request, SessionName, Side};
use kestrel_client::{ClientId, SessionId};
use kestrel_gateway::message::FixTime;
use kestrel_gateway::{GatewayState, SessionConfig};
use kestrel_protocol::codec;
use kestrel_protocol::state_machine::Authority;

use crate::failover::{NEW_CLIENT, TAKEOVER_DURATION, get_states};
use crate::recovery::{BUY, CONFIRMATION_DURATION, lose_directory};
use crate::unusual_input::enter_labeled_order;
use crate::world::{ALPHA, BETA, CLIENT, World};

/// Returns a world in which ALPHA's order `X` rests, and whose second host has another key and an empty directory.
fn start_with_second_key() -> World {
    let mut world = World::start();
    world.send_message(&format!("D 11=X|{BUY}|38=1"));
    world.expect_message("150=0");
    world.hosts[1].config.client = NEW_CLIENT;
    world
}

/// ALPHA logs on at `host_index`, and resends the order `name` with renewed times.
#[track_caller]
fn expect_unknown_outcome(world: &mut World, host_index: usize, name: &str) {
    let entry_count = world.count_entries();
    world.run_for(TAKEOVER_DURATION);
    world.traders[ALPHA].inbox.clear();
    assert!(world.try_log_on(ALPHA, host_index, true));
    let time = FixTime(world.traders[ALPHA].now);
    world.send_message(&format!("D 97=Y|11={name}|{BUY}|38=1|60={time}"));
    world.send_message(&format!("H 11={name}|54=1")).settle();
    assert_eq!(world.count_entries(), entry_count);

    world.expect_message("35=B|148=Execution reports may be missing");
    world.expect_message("35=j|372=D|380=0");
    world.expect_message("35=j|372=H|380=0");
}

#[test]
fn new_key_does_not_serve_the_sessions_of_a_running_stopped_or_killed_gateway() {
    let endings: [fn(&mut World, usize); 3] = [|_, _| {}, World::stop_gateway, World::kill_gateway];
    for end_gateway in endings {
        let mut world = start_with_second_key();
        end_gateway(&mut world, 0);
        world.hosts[1].config.sessions[BETA].id = SessionId(77);
        world.start_gateway(1).unwrap();
        world.run_for(TAKEOVER_DURATION);
        assert!(!world.try_log_on(ALPHA, 1, true));
        assert!(!world.try_log_on(BETA, 1, true));
        assert_eq!(get_states(&world)[1], "sessions_in_use");
    }
}

#[test]
fn new_key_serves_only_the_pairs_of_comp_ids_that_are_free() {
    let mut world = start_with_second_key();
    let shared_session = world.hosts[0].config.sessions[ALPHA].clone();
    let config = world.add_host(NEW_CLIENT, "GAMMA");
    config.sessions.insert(0, shared_session);
    world.start_gateway(2).unwrap();
    assert!(world.try_log_on(2, 2, false));
    assert!(!world.try_log_on(ALPHA, 2, true));

    let added_session = world.hosts[0].config.sessions[BETA].clone();
    world.hosts[2].config.sessions[1].comp_id = added_session.comp_id;
    world.reload_sessions(2);
    assert!(!world.try_log_on(BETA, 2, true));

    world.hosts[1].config.client = ClientId(2);
    world.hosts[1].config.comp_id = "OTHER".into();
    world.start_gateway(1).unwrap();
    world.settle();
    assert_eq!(get_states(&world), ["active", "active"]);
}

#[test]
fn standby_that_gets_the_new_key_first_leaves_the_sessions_to_the_moved_directory() {
    let mut world = start_with_second_key();
    world.start_gateway(1).unwrap();
    world.run_for(TAKEOVER_DURATION);
    world.stop_gateway(0);
    world.hosts[0].config.client = NEW_CLIENT;
    world.start_gateway(0).unwrap();
    world.run_for(TAKEOVER_DURATION);
    assert_eq!(get_states(&world), ["active", "standby"]);
    world.log_on(ALPHA, false);
    world.expect_message("150=4|11=X|97=");
    world.expect_silence();
}

#[test]
fn late_moved_directory_does_not_reopen_a_key_that_was_retired_in_its_first_second() {
    let mut world = start_with_second_key();
    world.stop_gateway(0);
    world.hosts[0].config.client = NEW_CLIENT;
    world.start_gateway(0).unwrap();
    world.kill_gateway(0);
    world.start_gateway(1).unwrap();
    world.settle();
    assert_eq!(world.hosts[1].get_state(), Some(GatewayState::Active));
    world.kill_gateway(1);
    world.hosts[1].config.client = ClientId(2);
    world.start_gateway(1).unwrap();

    world.start_gateway(0).unwrap();
    world.run_for(TAKEOVER_DURATION);
    assert_eq!(get_states(&world), ["key_replaced", "active"]);
}

#[test]
fn empty_directory_after_a_revocation_enters_no_resend_of_the_old_key() {
    let mut world = start_with_second_key();
    world.kill_gateway(0);
    world.start_gateway(1).unwrap();
    world.run_for(TAKEOVER_DURATION);
    world.get_cluster().revoke_client(CLIENT);
    expect_unknown_outcome(&mut world, 1, "X");
}

#[test]
fn loss_of_the_directory_at_any_step_of_a_claim_enters_no_resend_of_the_old_key() {
    for step_count in 0..25 {
        let mut world = start_with_second_key();
        world.kill_gateway(0);
        world.get_cluster().revoke_client(CLIENT);
        world.start_gateway(1).unwrap();
        for _ in 0..step_count {
            world.advance_clock();
            world.step_host(1).unwrap();
        }
        world.kill_gateway(1);
        world.hosts[1].disk.wipe();
        world.start_gateway(1).unwrap();
        expect_unknown_outcome(&mut world, 1, "X");
    }
}

#[test]
fn takeover_after_a_key_change_calls_no_order_of_the_old_key_unknown() {
    for host_index in [0, 1] {
        let mut world = start_with_second_key();
        world.enter_other_order(Side::Sell, 1, 10);
        world.stop_gateway(0);
        world.get_cluster().revoke_client(CLIENT);
        world.hosts[0].config.client = NEW_CLIENT;
        for _ in 0..2 {
            world.start_gateway(host_index).unwrap();
            world.run_for(TAKEOVER_DURATION);
            assert!(world.try_log_on(ALPHA, host_index, true));
            world.run_for(TAKEOVER_DURATION);
            world.traders[ALPHA].inbox.clear();
            world.send_message("H 11=X|54=1");
            assert_ne!(world.expect_message("56=ALPHA").get_value(39), Some("8"));
            world.kill_gateway(host_index);
            world.hosts[host_index].disk.wipe();
        }
    }
}

#[test]
fn removed_session_moves_to_another_key_and_back_once_its_orders_have_ended() {
    let mut world = start_with_second_key();
    world.hosts[1].config.sessions.remove(BETA);
    let session = world.hosts[0].config.sessions.remove(ALPHA);
    world.reload_sessions(0);
    world.start_gateway(1).unwrap();
    world.run_for(TAKEOVER_DURATION);
    assert!(!world.try_log_on(ALPHA, 1, true));

    world.enter_other_order(Side::Sell, 2, 10);
    expect_unknown_outcome(&mut world, 1, "X");
    world.send_message(&format!("D 11=Y|{BUY}|38=1"));
    world.expect_message("150=0");

    world.hosts[0].config.sessions.push(session);
    world.reload_sessions(0);
    assert!(!world.try_log_on(ALPHA, 0, true));
    world.hosts[1].config.sessions.clear();
    world.reload_sessions(1);
    world.run_for(TAKEOVER_DURATION);
    world.log_on(ALPHA, true);
    world.traders[ALPHA].inbox.clear();
    world.send_message(&format!("D 97=Y|11=Y|{BUY}|38=1"));
    world.expect_message("35=j|379=Y|380=0");
    assert_eq!(world.count_entries(), 2);
}

#[test]
fn changed_session_id_enters_no_resend_of_the_previous_one() {
    let mut world = start_with_second_key();
    world.hosts[0].config.sessions[ALPHA].id = SessionId(77);
    world.reload_sessions(0);
    expect_unknown_outcome(&mut world, 0, "X");
}

/// Release 0.2.0 claimed no name, and a trader may have addressed its previous gateway by another TargetCompID.
#[test]
fn first_holder_of_a_name_enters_no_resend_from_before_its_first_logon() {
    let mut world = World::new(0);
    let original_time = FixTime(world.get_cluster().now.wall);
    world.start_gateway(0).unwrap();
    world.settle();
    world
        .send_message(&format!("D 11=retransmitted|{BUY}|38=1"))
        .settle();
    world.log_on(ALPHA, false);
    world.expect_message("35=j|379=retransmitted|380=0");
    for fields in [
        format!("11=X|{BUY}|38=1|60={original_time}"),
        format!("122={original_time}|11=X|{BUY}|38=1"),
    ] {
        world.send_message(&format!("D 97=Y|{fields}"));
        world.expect_message("35=j|379=X|380=0");
    }
    assert_eq!(world.count_entries(), 0);
}

#[test]
fn id_of_a_removed_session_serves_no_other_trader_until_its_reports_are_confirmed() {
    for loses_directory in [false, true] {
        let mut world = start_with_second_key();
        let set_trader = |world: &mut World, comp_id: &str| {
            world.hosts[0].config.sessions[ALPHA].comp_id = comp_id.into();
            world.reload_sessions(0);
            world.settle();
            world.traders[ALPHA].comp_id = comp_id.into();
        };
        set_trader(&mut world, "OTHER");
        world.enter_other_order(Side::Sell, 1, 10);
        if loses_directory {
            lose_directory(&mut world);
        }
        assert!(!world.try_log_on(ALPHA, 0, true));

        set_trader(&mut world, "ALPHA");
        world.log_on(ALPHA, true);
        let reports = &world.traders[ALPHA].inbox;
        let fill = reports.back().unwrap().clone();
        fill.assert_fields("150=F|11=X");
        world.run_for(CONFIRMATION_DURATION);
        set_trader(&mut world, "OTHER");
        if loses_directory {
            lose_directory(&mut world);
        }
        assert!(!world.try_log_on(ALPHA, 0, false));
        world.log_on(ALPHA, true);
        world.traders[ALPHA].inbox.clear();
        world.send_message(&format!("H 11=X|54=1|37={}", fill.get_value(37).unwrap()));
        world.expect_message("35=j|380=0");
        world.send_message(&format!("D 11=X|{BUY}|38=1"));
        world.expect_message("150=0");
    }
}

#[test]
fn session_that_a_new_directory_has_never_served_frees_its_name_once_its_orders_have_ended() {
    for kept_count in 0..2 {
        let mut world = start_with_second_key();
        world.run_for(CONFIRMATION_DURATION);
        let sessions = &mut world.hosts[0].config.sessions;
        sessions.drain(..2 - kept_count);
        sessions.push(SessionConfig::create_unauthenticated("GAMMA", SessionId(9)));
        lose_directory(&mut world);
        world.start_gateway(1).unwrap();
        world.run_for(2 * TAKEOVER_DURATION);
        assert_eq!(world.try_log_on(BETA, 1, true), kept_count == 0);
        assert!(!world.try_log_on(ALPHA, 1, true));

        world.enter_other_order(Side::Sell, 1, 10);
        expect_unknown_outcome(&mut world, 1, "X");
    }
}

#[test]
#[should_panic(expected = "known issue: a guess of the CompIDs is confirmed")]
fn known_issue_replicas_store_an_unkeyed_hash_of_the_comp_ids() {
    let guess = compute_alpha_name();
    let world = World::start();
    let is_stored = world.get_cluster().executions.iter().any(|(_, request, _)| {
        matches!(request, Request::Extended(operation)
            if matches!(**operation, ExtendedOperation::SetSessionName { name, .. } if name == Some(guess)))
    });
    assert!(
        !is_stored,
        "known issue: a guess of the CompIDs is confirmed"
    );
}

#[test]
fn new_session_of_a_cluster_from_before_session_names_enters_no_unknown_resend() {
    // A gateway of release 0.2.0 leaves only the order.
    let mut world = World::new(0);
    enter_labeled_order(&world, 1, "11=X|");
    world.hosts[0].config.client = NEW_CLIENT;
    world.hosts[0].config.may_follow_unnamed_gateway = true;
    world.start_gateway(0).unwrap();
    world.log_on(ALPHA, true);
    for request in ["D 97=Y|11=X|55=Y|54=1|40=2|44=0.0001|38=1", "H 11=X|54=1"] {
        world.send_message(request).expect_message("35=j|380=0");
    }
    assert_eq!(world.count_entries(), 1);

    world.disconnect(ALPHA);
    world.send_message(&format!("D 11=retransmitted|{BUY}|38=1"));
    world.log_on(ALPHA, false);
    world.expect_message("150=0|11=retransmitted");
}

#[test]
fn name_that_an_earlier_release_has_orphaned_becomes_free() {
    let mut world = World::new(0);
    let claim = ExtendedOperation::SetSessionName {
        term: 0,
        session: SessionId(77),
        name: Some(compute_alpha_name()),
    };
    world.get_cluster().execute_operation(
        (CLIENT, SessionId(0)),
        Authority::Client,
        &claim.encode(),
    );
    world.hosts[0].config.sessions.remove(ALPHA);
    world.hosts[1].config.sessions.remove(BETA);
    world.hosts[1].config.client = NEW_CLIENT;
    (0..2).for_each(|index| world.start_gateway(index).unwrap());
    world.run_for(2 * TAKEOVER_DURATION);
    assert!(world.try_log_on(ALPHA, 1, true));
}

#[test]
fn refused_trader_takes_neither_the_name_nor_the_sequences_of_the_owner_of_its_id() {
    let mut world = start_with_second_key();
    let sessions = world.hosts[0].config.sessions.clone();
    let swapped_sessions = &mut world.hosts[0].config.sessions;
    swapped_sessions.remove(ALPHA);
    swapped_sessions[0].id = sessions[ALPHA].id;
    world.reload_sessions(0);
    world.hosts[1].config.sessions.remove(BETA);
    world.start_gateway(1).unwrap();
    world.run_for(TAKEOVER_DURATION);
    assert!(!world.try_log_on(BETA, 0, false));
    assert!(!world.try_log_on(ALPHA, 1, false));

    world.hosts[0].config.sessions = sessions;
    world.reload_sessions(0);
    world.log_on(ALPHA, false);
    world.log_on(BETA, false);
    world.send_message("H 11=X|54=1").expect_message("39=0");
}

fn compute_alpha_name() -> SessionName {
    SessionName(xxhash_rust::xxh3::xxh3_64(&codec::encode(&(
        "KESTREL", "ALPHA",
    ))))
}
